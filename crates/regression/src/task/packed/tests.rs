use super::words::BOUND_BITS;
use super::*;
use crate::{Expansion, ExpansionVectors, GammaEstimate, NullPoint, SeriesPoint, SeriesPoints};

const COLUMNS: usize = 5;

/// Returns a task at points, and an answer whose numbers all differ. Row 1 repeats a wrong tangent.
fn example(rows: usize) -> (Task, Expansions) {
    let (mut all, mut points) = (Expansions::zeros(rows, COLUMNS), SeriesPoints::new(COLUMNS));
    let mut numbers = (1..).map(|n| f64::from(n).sin() * 10f64.powi(n % 61 - 30));
    for index in 0..rows {
        let mut row = all.row_mut(index);
        row.0.fill(&Vec::from_iter(numbers.by_ref().take(SCALARS)), f64::from);
        row.0.runs().into_iter().skip(3).flatten().for_each(|bound| *bound = bound.abs());
        let root = (2.0 * row.0.phi[2]).abs().sqrt();
        let [constant, later @ ..] = &mut row.1.gamma;
        for entry in
            [constant, &mut row.1.base, &mut row.1.tangent].into_iter().flat_map(|it| it.iter_mut())
        {
            *entry = numbers.next().unwrap();
        }
        for (entry, n) in later.iter_mut().flat_map(|it| it.iter_mut()).zip(1..) {
            *entry = root * (f64::from(n) + index as f64).sin().powi(n);
        }
        (row.0.phi_degree, row.0.gamma_degree) = (5, [3, index as u8]);
        let (beta, max_slack) = (row.0.beta, [1.0, 1e-6 * root * root * (index % 2) as f64, 1e-5]);
        let point =
            SeriesPoint { mean: 1.0, beta, exact: false, score: 0.0, score_sd: 0.0, max_slack };
        points.push(point, row.1.base, row.1.tangent);
        row.1.tangent[0] += f64::from(index == 1);
    }
    (Task::new((0..rows as u32).collect(), Work::ExpandAt(points)), all)
}

#[test]
fn bounds_only_grow_and_cover_what_is_lost_and_all_else_is_exact() {
    let (task, mut all) = example(40);
    let mut unpacked = PackedExpansions::new(&all, &task).unpack(&task);
    for index in 0..all.rows() {
        let ((before, was), (after, is)) = (all.row_mut(index), unpacked.row_mut(index));
        let exact = |e: &Expansion| (e.beta, e.score, e.phi[0], e.phi_degree, e.gamma_degree);
        assert_eq!((exact(before), was.base, was.tangent), (exact(after), is.base, is.tangent));
        let Work::ExpandAt(points) = task.work() else { unreachable!() };
        let largest = before.phi.iter().fold(before.score.abs(), |most, it| it.abs().max(most));
        for power in 1..before.phi.len() {
            let added = after.phi_slack[power] - before.phi_slack[power];
            let lost = (before.phi[power] - after.phi[power]).abs();
            // Adding the score rounds once more, and so does adding to the slack.
            let rounding = f64::from(power == 1) * largest + after.phi_slack[power];
            assert!(lost <= added + 2.0 * f64::EPSILON * rounding);
            let allowed = points.row(index).0.max_slack[1] / 32.0 + 1e-14 * largest;
            assert!(lost <= allowed * 32f64.powi(power as i32 - 1));
        }
        before.phi_slack = after.phi_slack;
        for (term, (was, is)) in was.gamma.iter().zip(&is.gamma).enumerate() {
            let squares = was.iter().zip(is.iter()).map(|(was, is)| (was - is) * (was - is));
            let length = squares.sum::<f64>().sqrt();
            if index % 2 == 0 && term > 0 {
                let root = (2.0 * before.phi[2]).abs().sqrt();
                assert!(length <= 5e-9 * root * 32f64.powi(term as i32 - 1));
            }
            before.gamma_slack[term] += length;
        }
        for (was, is) in before.runs().iter().zip(after.runs()).skip(3) {
            let is_just_above = |(was, is): (&f64, &f64)| {
                (1.0 - 1e-15..=1.0 + 0.5f64.powi(BOUND_BITS as i32)).contains(&(is / was))
            };
            assert!(was.iter().zip(&*is).all(is_just_above));
        }
    }
}

#[test]
fn a_row_does_not_depend_on_the_others_and_zeros_take_no_bytes() {
    let [alone, among] = [1, 9].map(|rows| {
        let (task, all) = example(rows);
        PackedExpansions::new(&all, &task).unpack(&task)
    });
    let ((alone_row, alone_vectors), (row, vectors)) = (alone.row(0), among.row(0));
    assert_eq!((alone_row, alone_vectors.gamma), (row, vectors.gamma));
    let first_read = Task::new((0..100).collect(), Work::Expand(Vec::new()));
    let zeros = PackedExpansions::new(&Expansions::zeros(100, COLUMNS), &first_read);
    assert!(postcard::to_stdvec(&zeros).unwrap().len() < 150);
}

#[test]
fn rows_can_be_gathered_from_several_replies_and_are_centred_on_unpacking() {
    let (all, centring) = (example(12).1, Centring { tangent: 3.0, null_score: 0.25 });
    let read = |rows: u32, mean| {
        let points = vec![NullPoint { mean, exact: false }; rows as usize];
        Task::new((0..rows).collect(), Work::Expand(points))
    };
    let part = Packer::default().pack(&all, &read(12, 0.0), &Vec::from_iter((0..12).rev()));
    let reversed = PackedExpansions::join(COLUMNS, centring, [part]);
    let plain = PackedExpansions::new(&all, &read(12, 0.0));
    assert!(PackedExpansions::gather(&[(&reversed, &[(1, 0)]), (&plain, &[(4, 1)])]).is_none());
    let alike = plain.clone().with_centring_of(&reversed);
    let gathered =
        PackedExpansions::gather(&[(&reversed, &[(1, 0), (11, 2)]), (&alike, &[(4, 1)])]);
    let (found, mut wanted) =
        (gathered.unwrap().unpack(&read(3, 0.5)), plain.unpack(&read(12, 0.0)));
    for (row, source) in [10, 4, 0].into_iter().enumerate() {
        let (scalars, vectors) = wanted.row_mut(source);
        (scalars.score, vectors.tangent[0]) = (scalars.score - 0.375, vectors.tangent[0] + 1.5);
        assert_eq!((found.row(row).0, found.row(row).1.tangent), (&*scalars, &*vectors.tangent));
    }
}

#[test]
fn no_damaged_reply_that_passes_the_check_makes_unpacking_panic() {
    let ((task, all), mut rng) = (example(11), fastrand::Rng::with_seed(1));
    let bytes = postcard::to_stdvec(&PackedExpansions::new(&all, &task)).unwrap();
    let shape = DesignShape { samples: 10, columns: COLUMNS, basis_columns: COLUMNS };
    let mut outcomes = [0; 2];
    for place in (0..bytes.len().min(600)).chain(bytes.len() - 30..bytes.len()).cycle().take(20_000)
    {
        let mut damaged = bytes.clone();
        damaged[place] = rng.u8(..);
        let Ok(reply) = postcard::from_bytes::<PackedExpansions>(&damaged) else { continue };
        outcomes
            [usize::from(reply.answers(&task, shape).then(|| reply.unpack(&task)).is_some())] += 1;
    }
    assert!(outcomes.iter().all(|&count| count > 1000), "{outcomes:?}");
}

#[test]
fn numbers_that_are_out_of_range_show_in_the_bounds() {
    let (task, mut all) = example(1);
    let (scalars, vectors) = all.row_mut(0);
    (scalars.drift, scalars.largest, vectors.gamma[3][0]) = (f64::NAN, f64::MAX, f64::NAN);
    vectors.gamma[2][0] = 1e100;
    let unpacked = PackedExpansions::new(&all, &task).unpack(&task);
    let scalars = unpacked.row(0).0;
    assert!(scalars.drift.is_nan() && scalars.largest.is_infinite());
    assert!(scalars.phi[1].is_nan());
    assert!(scalars.gamma_slack[3].is_nan() && scalars.gamma_slack[2] >= 1e100);
}

#[test]
fn only_the_own_columns_tangent_is_rounded_and_its_slack_covers_that() {
    let mut all = example(1).1;
    let (scalars, vectors) = all.row_mut(0);
    (scalars.phi[2], scalars.tangent_slack) = (-50.0, 0.0);
    vectors.gamma.into_iter().for_each(|term| term.fill(0.01));
    vectors.tangent.copy_from_slice(&[3.1, -0.7, 0.3, 0.1, 1e-15]);
    let task = Task { own_columns: 3, ..Task::new(vec![0], Work::Expand(Vec::new())) };
    let unpacked = PackedExpansions::new(&all, &task).unpack(&task);
    let (was, (scalars, ExpansionVectors { tangent, .. })) =
        (all.row(0).1.tangent, unpacked.row(0));
    let lost = (0..3).map(|i| (tangent[i] - was[i]).powi(2)).sum::<f64>().sqrt();
    assert!(0.0 < lost && lost <= scalars.tangent_slack && scalars.tangent_slack < 1e-3);
    assert_eq!(tangent[3..], [0.1, 0.0]);
}

#[test]
fn points_travel_exactly_and_coarse_ones_take_a_byte_for_each_coefficient() {
    let [long, short] = [[0.1, 0.7, 0.2, 0.3, 0.9], [0.25, 1.5, 0.0, -2.0, 7.75]].map(|numbers| {
        let Work::ExpandAt(mut points) = example(3).0.work().clone() else { unreachable!() };
        points.push(*points.row(0).0, &[1.0; COLUMNS], &numbers);
        points.offer(GammaEstimate { terms: [&numbers[1..]; 3], slack: [0.1, 0.5, 0.0] });
        let bytes = postcard::to_stdvec(&points).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok(points));
        assert!(postcard::from_bytes::<SeriesPoints>(&[&[6], &bytes[1..]].concat()).is_err());
        bytes.len()
    });
    assert!(long - short >= 7 * 17);
}
