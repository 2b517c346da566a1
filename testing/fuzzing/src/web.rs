//! The target for HTTP requests to the web page on loopback, with and without a session token.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use cofit_web::{WebFiles, WebListener};

use crate::consortium::{BASELINE, Consortium, folder_of};
use crate::fixture::{charter, identity};
use crate::network::RecordingNetwork;

/// Ends the wait for a response to an incomplete request, which the server rightly does not answer.
const READ_TIMEOUT: Duration = Duration::from_secs(20);

/// The running page's address, and a valid session token.
static PAGE: LazyLock<(SocketAddr, String)> = LazyLock::new(|| {
    let free = TcpListener::bind("127.0.0.1:0").and_then(|socket| socket.local_addr());
    let (address, (login_sender, login_receiver)) = (free.expect("a free port"), mpsc::channel());
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.expect("a runtime").block_on(serve(address, login_sender))
    });
    let link = login_receiver.recv().expect("the page starts");
    let login_token = link.rsplit('=').next().expect("the link ends with a token");
    let response = ask(address, "POST", b"/api/pass", login_token);
    (address, response.rsplit('\n').next().expect("a session token").to_owned())
});

async fn serve(address: SocketAddr, login_sender: mpsc::Sender<String>) {
    let (folder, entries) = (folder_of(&BASELINE.files), BASELINE.entries.clone());
    let mut consortium = Consortium::start(folder, entries, RecordingNetwork::default()).await;
    let listener = WebListener::new(&address.to_string(), None, None).expect("it is on loopback");
    let coordinator = consortium.coordinator.clone();
    let index = tempfile::tempdir().expect("there is room for a folder");
    let page = tokio::spawn(cofit_web::serve(
        listener,
        WebFiles { index: index.path().into(), genes: None },
        coordinator,
        cofit_protocol::CharterChain::from(charter()).into(),
        identity("hub").into(),
    ));
    loop {
        if let Ok(Some(link)) = consortium.analyst.web_login().await {
            login_sender.send(link).expect("it is awaited");
            return drop(page.await);
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Sends one request and returns the response. `path` may contain spaces and line breaks, and so
/// can add headers.
fn ask(address: SocketAddr, method: &str, path: &[u8], bearer: &str) -> String {
    let rest = format!(" HTTP/1.1\r\nauthorization: Bearer {bearer}\r\nconnection: close\r\n\r\n");
    let mut stream = TcpStream::connect(address).expect("the page is still served");
    stream.set_read_timeout(Some(READ_TIMEOUT)).expect("it is not zero");
    let _ = stream.write_all(&[method.as_bytes(), b" ", path, rest.as_bytes()].concat());
    let mut response = Vec::new();
    let _ = stream.read_to_end(&mut response);
    String::from_utf8_lossy(&response).into()
}

pub(crate) fn request(input: &[u8]) {
    let Some((&kind, rest)) = input.split_first() else { return };
    let (address, session_token) = &*PAGE;
    let in_scan = [format!("/api/scans/{}", BASELINE.scan).as_bytes(), rest].concat();
    match kind % 4 {
        0 => ask(*address, "GET", &in_scan, session_token),
        1 => ask(*address, "GET", rest, session_token),
        2 => ask(*address, "POST", rest, session_token),
        _ => ask(*address, "POST", b"/api/ticket", &String::from_utf8_lossy(rest)),
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_token_gives_access_to_the_rows() {
        let path = format!("/api/scans/{}/search?query=1:2", BASELINE.scan);
        let is_found = |_| {
            std::thread::sleep(Duration::from_millis(20));
            ask(PAGE.0, "GET", path.as_bytes(), &PAGE.1).contains("\"position\":2")
        };
        assert!((0..3000).any(is_found));
    }
}
