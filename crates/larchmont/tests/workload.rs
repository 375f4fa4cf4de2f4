//! The generator has the distributions that it claims, and the oracle agrees with its updates.

use std::collections::{BTreeMap, BTreeSet};

use larchmont::workload::*;

const WORKLOAD: Workload = Workload { seed: 7, parcels: 200_000, shares: 1, even_depots: false };

/// `seconds` of updates, at 2,000 a second.
fn run(generator: &mut Generator, mix: Mix, seconds: std::ops::Range<u64>) -> Vec<Batch> {
    seconds.map(|second| generator.batch(Order { mix, updates: 2_000, due_ms: second * 1_000 })).collect()
}

fn parcels(batches: &[Batch]) -> Vec<(Parcel, i8)> {
    batches.iter().flat_map(|batch| batch.parcels.clone()).collect()
}

#[track_caller]
fn assert_percent<T>(items: &[T], test: impl Fn(&T) -> bool, percent: f64, tolerance: f64) {
    let measured = 100.0 * items.iter().filter(|item| test(item)).count() as f64 / items.len() as f64;
    assert!((measured - percent).abs() <= tolerance, "{measured:.2}% is not within {tolerance} of {percent}%");
}

fn apply<T: Ord + Copy + std::fmt::Debug>(table: &mut BTreeSet<T>, updates: &[(T, i8)]) {
    for &(row, diff) in updates {
        assert!(if diff > 0 { table.insert(row) } else { table.remove(&row) }, "{row:?} can't change by {diff}");
    }
}

#[test]
fn updates_retract_only_live_rows_and_add_up_to_the_generators_tables() {
    for parcels in [0, 1, 50, 10_001] {
        let workload = Workload { parcels, shares: 3, ..WORKLOAD };
        let (mut table, mut routes) = (BTreeSet::new(), BTreeSet::new());
        let mut generators: Vec<_> = (0..3).map(|share| Generator::new(workload, share)).collect();
        for batch in generators.iter().flat_map(|generator| generator.preload(1_000)) {
            apply(&mut table, &batch.parcels);
            apply(&mut routes, &batch.routes);
        }
        assert_eq!(table.len() as u64, parcels);
        for (mix, seconds) in [(Mix::Hot, 55..65), (Mix::Steady, 65..75), (Mix::Standard, 75..85)] {
            for batch in generators.iter_mut().flat_map(|generator| run(generator, mix, seconds.clone())) {
                apply(&mut table, &batch.parcels);
                apply(&mut routes, &batch.routes);
            }
            assert_eq!(table, generators.iter().flat_map(Generator::parcels).collect());
            assert_eq!(routes, generators.iter().flat_map(Generator::routes).collect());
        }
    }
}

#[test]
fn the_preload_is_skewed_as_documented() {
    let generator = Generator::new(WORKLOAD, 0);
    let table: Vec<_> = generator.parcels().collect();
    assert_percent(&table, |parcel| parcel.depot_id == 0, 30.0, 0.5);
    assert_percent(&table, |parcel| parcel.status == DELIVERED, 20.0, 0.5);
    let tenth_rank = 100.0 * 10f64.ln() / f64::from(WORKLOAD.customers() + 1).ln();
    assert_percent(&table, |parcel| parcel.customer_id < 9, tenth_rank, 0.5);
    assert_eq!(generator.routes().count(), 400);
    let late = Answers::from_scratch(&[generator], Format::Integers)[Relation::LateParcels].rows;
    assert!((11_000..13_000).contains(&late), "{late} parcels are late");
}

#[test]
fn the_standard_mix_grows_by_a_fifth_of_its_updates_and_corrects_a_route_in_two_thousand() {
    let batches = run(&mut Generator::new(WORKLOAD, 0), Mix::Standard, 0..500);
    assert_percent(&parcels(&batches), |&(_, diff)| diff < 0, 40.0, 0.3);
    let corrected = batches.iter().flat_map(|batch| &batch.routes).filter(|(_, diff)| *diff < 0).count();
    assert!((430..570).contains(&corrected), "{corrected} routes were corrected");
}

#[test]
fn the_steady_mix_holds_its_size_and_keeps_retracting_the_newest_tenth() {
    let mut generator = Generator::new(WORKLOAD, 0);
    assert_percent(&parcels(&run(&mut generator, Mix::Steady, 0..1_000)), |&(_, diff)| diff < 0, 50.0, 0.2);
    let ids: Vec<_> = generator.parcels().map(|parcel| parcel.parcel_id).collect();
    let mut retractions = parcels(&run(&mut generator, Mix::Steady, 1_000..1_005));
    retractions.retain(|&(_, diff)| diff < 0);
    assert_percent(&retractions, |(parcel, _)| parcel.parcel_id >= ids[ids.len() / 10 * 9], 82.0, 2.5);
}

#[test]
fn the_hot_depot_moves_each_minute_and_most_of_its_updates_are_taken_back_within_five_seconds() {
    let mut generator = Generator::new(Workload { parcels: 2_000_000, ..WORKLOAD }, 0);
    for (minute, depot) in [(0, 399), (1, 398)] {
        let batches = run(&mut generator, Mix::Hot, minute * 60..minute * 60 + 60);
        assert_percent(&parcels(&batches[5..]), |(parcel, _)| parcel.depot_id == depot, 30.0, 2.0);
        assert_percent(&parcels(&batches[5..]), |&(_, diff)| diff < 0, 50.0, 1.0);
        let around = BTreeSet::from_iter(parcels(&batches[25..36]));
        let mut updates = parcels(&batches[30..31]);
        updates.retain(|(parcel, _)| parcel.depot_id == depot);
        assert_percent(&updates, |&(parcel, diff)| around.contains(&(parcel, -diff)), 90.0, 6.0);
    }
}

#[test]
fn in_the_tenfold_mix_one_depot_takes_three_updates_in_ten_and_keeps_none() {
    let mut generator = Generator::new(Workload { parcels: 2_000_000, ..WORKLOAD }, 0);
    let mut batch = |due_ms| generator.batch(Order { mix: Mix::Tenfold, updates: 2_000, due_ms }).parcels;
    let updates = Vec::from_iter((0..400).flat_map(|number| batch(number * 50)));
    assert_percent(&updates, |(parcel, _)| parcel.depot_id == 399, 30.0, 1.0);
    assert!(generator.parcels().filter(|parcel| parcel.depot_id == 399).count() < updates.len() * 3 / 10 / 50);
}

#[test]
fn with_even_depots_none_is_hot() {
    let mut generator = Generator::new(Workload { even_depots: true, ..WORKLOAD }, 0);
    let updates = parcels(&run(&mut generator, Mix::Hot, 0..50));
    for depot in [0, 1, 399] {
        assert_percent(&updates, |(parcel, _)| parcel.depot_id == depot, 0.25, 0.15);
    }
}

#[test]
fn the_digests_of_single_parcels_add_up_to_that_of_their_groups() {
    let generator = Generator::new(WORKLOAD, 0);
    let mut customers = BTreeMap::<i64, (i64, i64)>::new();
    for parcel in generator.parcels() {
        let (count, charge) = customers.entry(parcel.customer_id.into()).or_default();
        (*count, *charge) = (*count + 1, *charge + parcel.charge_cents);
    }
    let mut digest = Digest::default();
    for (customer, (count, charge)) in customers {
        digest.add(Relation::CustomerTotals, &[customer, count, charge], 1);
    }
    let expected = Answers::from_scratch(&[generator], Format::Integers)[Relation::CustomerTotals];
    assert_eq!(digest, expected);
    digest.add(Relation::CustomerTotals, &[1, 0, 1], 1);
    digest.add(Relation::CustomerTotals, &[2, 0, -1], 1);
    assert_ne!(digest, expected, "a cent moved between customers");
}

#[test]
fn a_group_on_two_rows_or_with_no_parcels_is_noticed() {
    let mut groups = GroupCounts::default();
    assert!(groups.add(&[1, 0, NULL], 1).is_err());
    groups.add(&[1, 2, 30], 1).unwrap();
    groups.check().unwrap();
    groups.add(&[1, 1, 10], 1).unwrap();
    assert!(groups.check().is_err());
}

#[test]
fn all_formats_read_back_as_the_numbers_that_the_oracle_uses() {
    let updates = Generator::new(WORKLOAD, 0).batch(Order { mix: Mix::Standard, updates: 1_000, due_ms: 0 }).parcels;
    for format in [Format::Integers, Format::Text, Format::Wide] {
        let batch = format.parcels(&updates);
        assert_eq!(batch.columns().iter().any(|column| column.null_count() > 0), format == Format::Text);
        for (index, column) in batch.columns()[..8].iter().enumerate() {
            let expected: Vec<_> = updates.iter().map(|(parcel, _)| format.columns(parcel)[index]).collect();
            assert_eq!(Format::numbers(column).unwrap(), expected);
        }
    }
}

#[test]
fn a_wide_parcel_with_the_columns_of_another_is_noticed() {
    let updates = Generator::new(WORKLOAD, 0).batch(Order { mix: Mix::Standard, updates: 100, due_ms: 0 }).parcels;
    let answer = Format::Wide.parcels(&updates).project(&Vec::from_iter(0..30)).unwrap();
    assert_eq!(Format::numeric_columns(&answer).unwrap().len(), 8);
    let mut columns = answer.slice(0, 50).columns().to_vec();
    columns[12] = answer.column(12).slice(50, 50);
    assert!(Format::numeric_columns(&arrow::array::RecordBatch::try_new(answer.schema(), columns).unwrap()).is_err());
}
