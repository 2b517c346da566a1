//! Tests how much memory one message can make a link allocate.

use allocation_counter::measure;
use cofit_masking::PublicKey;
use cofit_transport::{Frame, Link, LinkError};

const LIMIT: usize = 4 << 20;

#[test]
fn a_message_that_expands_when_decoded_is_stopped_at_the_frame_limit() {
    let empty_strings = vec![String::new(); LIMIT - 8];
    let (frame, bytes) = (Frame::of(&empty_strings), postcard::to_stdvec(&empty_strings).unwrap());
    let unlimited = measure(|| drop(postcard::from_bytes::<Vec<String>>(&bytes))).bytes_max;
    assert!(unlimited as usize > 20 * LIMIT, "the message does not expand: {unlimited}");

    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let peak = measure(|| {
        runtime.block_on(async {
            let (near, far) = tokio::io::duplex(1 << 16);
            let [mut near, far] =
                [near, far].map(|end| Link::over(end, PublicKey::from_bytes([0; 32])));
            near.receiver.set_frame_limit(LIMIT);
            far.sender.send_frame(&frame);
            let received = near.receiver.recv::<Vec<String>>().await;
            assert!(matches!(received, Err(LinkError::DecodedTooLarge { .. })));
        })
    });
    assert!((peak.bytes_max as usize) < 4 * LIMIT, "{peak:?}");
}
