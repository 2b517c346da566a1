use super::words::{BOUND_BITS, GAMMA_BITS};
use super::*;
use crate::{Expansion, NullPoint, SeriesPoint, SeriesPoints};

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
        let (beta, max_slack) = (row.0.beta, [0.0; 3]);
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
        let exact = |e: &Expansion| (e.beta, e.score, e.phi, e.phi_degree, e.gamma_degree);
        assert_eq!((exact(before), was.base, was.tangent), (exact(after), is.base, is.tangent));
        for (term, (was, is)) in was.gamma.iter().zip(&is.gamma).enumerate() {
            let lost = was.iter().zip(is.iter()).map(|(was, is)| (was - is).abs());
            let length = lost.clone().map(|lost| lost * lost).sum::<f64>().sqrt();
            if term == 0 {
                assert!(lost.clone().zip(was.iter()).all(|(lost, was)| lost < 1e-8 * was.abs()));
            } else {
                let unit =
                    (2.0 * before.phi[2]).abs().sqrt() / (1u64 << GAMMA_BITS[term - 1]) as f64;
                assert!(lost.clone().all(|lost| lost <= 0.5 * unit));
            }
            before.gamma_slack[term] += if term == 0 { lost.sum() } else { length };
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
    assert!(scalars.gamma_slack[3].is_nan() && scalars.gamma_slack[2] >= 1e100);
}

#[test]
fn only_the_own_covariates_tangents_are_cut_short() {
    let all = example(1).1;
    let task = Task { own_columns: 3, ..Task::new(vec![0], Work::Expand(Vec::new())) };
    let unpacked = PackedExpansions::new(&all, &task).unpack(&task);
    let (was, is) = (all.row(0).1.tangent, unpacked.row(0).1.tangent);
    assert!((1..3).all(|i| (0.9997..1.0).contains(&(is[i] / was[i]))));
    assert_eq!((was[0], &was[3..]), (is[0], &is[3..]));
}

#[test]
fn points_travel_exactly_and_short_ones_take_half_the_bytes() {
    let [long, short] = [0.1, cut(0.1, 4)].map(|number| {
        let Work::ExpandAt(mut points) = example(0).0.work().clone() else { unreachable!() };
        let Work::ExpandAt(one) = example(1).0.work().clone() else { unreachable!() };
        points.push(*one.row(0).0, &[1.0; COLUMNS], &[number; COLUMNS]);
        let bytes = postcard::to_stdvec(&points).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok(points));
        bytes.len()
    });
    assert_eq!(long - short, 8 * COLUMNS);
}
