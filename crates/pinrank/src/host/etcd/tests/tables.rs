//! Tables of observations and the expected decisions. Hosts are named by one letter.

use std::collections::BTreeMap;

use itertools::Itertools;

use crate::host::etcd::agreement::{CatalogId, DatabaseSummary, RevisionRange};
use crate::host::etcd::decision::*;

const QUORUM: Option<QuorumState> = Some(QuorumState { cluster_id: 1, revision: 9 });

/// Parses a membership, in which a capital letter is a learner. A member's ID is its letter.
fn parse_members(letters: &str) -> Vec<Member> {
    let parse_member = |letter: char| {
        let host = letter.to_ascii_lowercase();
        Member { id: host.into(), peer_url: host.into(), is_learner: letter != host }
    };
    letters.chars().map(parse_member).collect()
}

fn parse_urls(letters: &str) -> Vec<PeerUrl> {
    letters.chars().map(String::from).collect()
}

/// Parses `HOST[FLAG][:TERM.INDEX:MEMBERS[>PENDING_MEMBERS]] ...`. The flags are `!` for a suspect
/// disk, `?` for a damaged one, `*` for another cluster's, and `+` for `--bootstrap`.
fn parse_reports(text: &str) -> BTreeMap<PeerUrl, Report> {
    let parse_report = |text: &str| {
        let fields = Vec::from_iter(text.split([':', '.', '>']));
        let log = (fields.len() > 1).then(|| {
            let (term, index) = (fields[1].parse().unwrap(), fields[2].parse().unwrap());
            LogSummary {
                cluster_id: Some(if text.contains('*') { 2 } else { 1 }),
                snapshot_index: 0,
                checksum: 0,
                member_id: text.as_bytes()[0].into(),
                term,
                position: LogPosition { term, index },
                members: parse_members(fields[3]),
                pending_members: parse_members(fields[fields.len() - 1]),
            }
        });
        let [is_suspect, is_damaged, is_bootstrap] =
            ['!', '?', '+'].map(|flag| text.contains(flag));
        (
            text[..1].to_owned(),
            Report { log, is_suspect, is_damaged, is_bootstrap, ..Report::default() },
        )
    };
    text.split_whitespace().map(parse_report).collect()
}

fn create_observation<'a>(
    host_urls: &'a [PeerUrl],
    reports: &'a BTreeMap<PeerUrl, Report>,
) -> Observation<'a> {
    Observation {
        local_url: "a",
        host_urls,
        lost_urls: &[],
        quorum: None,
        reports,
        is_disk_current: false,
    }
}

fn describe_decision(observation: Observation) -> String {
    match decide_start(observation) {
        StartDecision::Accept(plan) if plan.is_bootstrap() => "bootstrap".to_owned(),
        StartDecision::Accept(plan) => {
            let emptied = plan.emptied_members.keys().map(|url| format!(", empty {url}")).join("");
            format!("resume {}{emptied}", plan.resumed_members.concat())
        }
        decision => format!("{decision:?}").replace('"', ""),
    }
}

#[test]
fn a_recovery_needs_the_newest_log_and_exactly_a_quorum() {
    for (hosts, reports, expected) in [
        // A power loss, with current, old, empty and suspect disks.
        ("a", "a:2.9:a", "resume a"),
        ("abc", "a:2.9:abc b:2.8:abc c:2.7:abc", "resume ab"),
        ("abc", "a:2.5:abc b:2.99:abc c:3.7:abc", "resume cb"),
        ("abc", "a b:2.8:abc c:2.9:abc", "resume cb"),
        ("abc", "a!:2.9:abc b:2.9:abc c:2.7:abc", "resume bc"),
        ("abc", "a!:2.9:abc b:2.8:abc c:2.7:abc", "resume ab"),
        ("abcde", "a b c:2.1:abcde d:2.9:abcde e:2.5:abcde", "resume dec"),
        // The silent host may be the only one that remembers a commit.
        ("abc", "a:2.9:abc b:2.9:abc", "Wait(MissingReports([c]))"),
        ("abcde", "a:2.9:abcde b:2.9:abcde c:2.9:abcde", "Wait(MissingReports([d, e]))"),
        ("abc", "a b c", "Wait(NoLog)"),
        ("abc", "a b c:2.9:abc", "Wait(TooManyLostDisks([a, b]))"),
        // Host c was rejoining.
        ("abc", "a:2.9:abC b:2.9:abC c", "resume ba"),
        // Host b may have an old disk, from before c was promoted and a discarded its own.
        ("abc", "a b:2.9:abC", "Wait(MissingReports([c]))"),
        ("abc", "a b:2.9:abC c:2.10:abC", "resume b, empty a"),
        ("abc", "a b:2.9:abc>ab c", "resume b, empty a"),
        ("abc", "a!:2.9:ab b:2.9:ab c", "resume b, empty a"),
        ("abc", "a b:2.9:abC>abc c:2.9:abC>abc", "resume b, empty a"),
        ("abc", "a b:2.9:abC>abc c:2.10:abC>abc", "Wait(UnresolvedPromotion(c))"),
        ("abcde", "a b c:2.9:abcdE d:2.8:abcdE e", "resume cd, empty a"),
    ] {
        let (host_urls, parsed_reports) = (parse_urls(hosts), parse_reports(reports));
        let observation = create_observation(&host_urls, &parsed_reports);
        assert_eq!(describe_decision(observation), expected, "{reports}");
        assert_eq!(
            decide_start(Observation { quorum: QUORUM, ..observation }),
            StartDecision::Rejoin
        );
    }
}

#[test]
fn a_current_disk_resumes_only_while_no_plan_can_count_on_its_stop() {
    let host_urls = parse_urls("abc");
    let decide = |reports, quorum| {
        let observation = create_observation(&host_urls, reports);
        decide_start(Observation { quorum, is_disk_current: true, ..observation })
    };
    let (own_report, all_reports) =
        (parse_reports("a:2.9:abc"), parse_reports("a:2.9:abc b:2.10:abc c"));
    assert_eq!(decide(&own_report, None), StartDecision::Resume);
    assert_eq!(decide(&own_report, QUORUM), StartDecision::Rejoin);
    let StartDecision::Accept(plan) = decide(&all_reports, None) else { panic!("no plan") };
    let mut accepting_report = own_report.clone();
    accepting_report.get_mut("a").unwrap().accepted_plan = Some(plan);
    assert!(matches!(decide(&accepting_report, None), StartDecision::Wait(_)));
}

#[test]
fn the_operator_can_declare_a_minority_lost() {
    for (lost, reports, expected) in [
        ("c", "a:2.8:abc b:2.9:abc", "resume ba"),
        ("c", "a:2.8:abc b:2.7:abc c:2.9:abc", "resume ca"),
        ("c", "a b:2.9:abc", "Wait(TooManyLostDisks([a, c]))"),
        ("c", "a b:2.9:Abc", "Wait(MissingVoters([c]))"),
        ("bc", "a:2.9:abc", "Wait(TooManyLostDisks([b, c]))"),
    ] {
        let (host_urls, lost_urls) = (parse_urls("abc"), &parse_urls(lost));
        let parsed_reports = parse_reports(reports);
        let observation =
            Observation { lost_urls, ..create_observation(&host_urls, &parsed_reports) };
        assert_eq!(describe_decision(observation), expected, "{reports}");
    }
}

#[test]
fn a_bootstrap_needs_blank_disks_on_all_hosts_and_the_request_of_a_majority() {
    for (reports, expected) in [
        ("a+ b+ c+", "bootstrap"),
        ("a+ b+ c:1.3:abc", "bootstrap"),
        ("a+", "Wait(MissingReports([b, c]))"),
        ("a+ b+", "Wait(MissingReports([c]))"),
        ("a+ b c", "Wait(NoLog)"),
        ("a+ b+ c?", "Wait(NoLog)"),
        ("a+ b+ c:2.4:abc", "Wait(TooManyLostDisks([a, b]))"),
        ("a+ b+:2.4:abc c+:2.3:abc", "resume bc"),
    ] {
        let (host_urls, parsed_reports) = (parse_urls("abc"), parse_reports(reports));
        let observation = create_observation(&host_urls, &parsed_reports);
        assert_eq!(describe_decision(observation), expected, "{reports}");
    }
}

#[test]
fn disks_of_different_clusters_wait_for_an_operator() {
    for (reports, quorum, expected) in [
        ("a*:9.9:abc b:2.9:abc c", None, "Wait(DifferentClusters([(a, 2), (b, 1)]))"),
        ("a*:2.9:abc", QUORUM, "Wait(DifferentFromQuorum)"),
        ("a*:1.3:abc", QUORUM, "Rejoin"),
    ] {
        let (host_urls, parsed_reports) = (parse_urls("abc"), parse_reports(reports));
        let observation = Observation { quorum, ..create_observation(&host_urls, &parsed_reports) };
        assert_eq!(describe_decision(observation), expected, "{reports}");
    }
}

#[test]
fn databases_that_disagree_wait_for_an_operator() {
    let overlap = RevisionRange { first: 5, last: 8 };
    let create_database = |first, last, id_hash, digest: Option<u64>| DatabaseSummary {
        range: RevisionRange { first, last },
        catalog_id: Some(CatalogId { revision: 2, hash: id_hash, unversioned_hash: None }),
        digests: Vec::from_iter(digest.map(|digest| (overlap, digest))),
        has_damaged_record: false,
    };
    let mismatch = "Wait(DifferentDatabases([(a, b)]))";
    for (database, quorum, expected) in [
        (create_database(5, 9, 7, Some(1)), None, "resume ab"),
        (create_database(5, 9, 7, Some(2)), None, mismatch),
        (create_database(5, 9, 7, None), None, "Wait(MissingDigests)"),
        // Without an overlap, only the catalog's ID can differ.
        (create_database(20, 30, 7, None), None, "resume ab"),
        (create_database(20, 30, 8, None), None, mismatch),
        (create_database(5, 9, 7, None), QUORUM, "Rejoin"),
        (create_database(5, 10, 7, None), QUORUM, "Wait(DifferentFromQuorum)"),
    ] {
        let (host_urls, mut reports) = (parse_urls("abc"), parse_reports("a:2.9:abc b:2.8:abc c"));
        reports.get_mut("a").unwrap().database = Some(database.clone());
        reports.get_mut("b").unwrap().database = Some(create_database(0, 8, 7, Some(1)));
        let observation = Observation { quorum, ..create_observation(&host_urls, &reports) };
        assert_eq!(describe_decision(observation), expected, "{database:?}");
    }
}

#[test]
fn a_plan_runs_only_once_every_host_has_accepted_it() {
    let (host_urls, mut reports) =
        (parse_urls("abc"), parse_reports("a:2.9:abc b:2.8:abc c:2.7:abc"));
    for url in &host_urls {
        let decision = decide_start(create_observation(&host_urls, &reports));
        let StartDecision::Accept(plan) = decision else { panic!("{decision:?}") };
        reports.get_mut(url).unwrap().accepted_plan = Some(plan);
    }
    let observation = create_observation(&host_urls, &reports);
    assert!(matches!(decide_start(observation), StartDecision::Recover(_)));
    assert_eq!(describe_decision(Observation { local_url: "c", ..observation }), "resume ab");
    reports.get_mut("c").unwrap().nonce += 1;
    assert_eq!(describe_decision(create_observation(&host_urls, &reports)), "resume ab");
}

#[test]
fn a_running_member_stops_only_if_no_quorum_can_be_running() {
    for (members, stopped, expected) in
        [("abc", "b", false), ("abc", "b c", true), ("abC", "b", true), ("abC", "c", false)]
    {
        let is_needed =
            is_recovery_needed("a", Some(&parse_members(members)), &parse_reports(stopped));
        assert_eq!(is_needed, expected, "{members} {stopped}");
    }
    assert!(is_recovery_needed("b", None, &parse_reports("b")));
    assert!(!is_recovery_needed("b", None, &parse_reports("c")));
}

#[test]
fn one_host_at_a_time_gives_up_its_vote() {
    let local_id = u64::from('a');
    for (members, reserved, expected) in [
        ("abcde", None, RejoinStep::Reserve(local_id)),
        ("abcde", Some('z'), RejoinStep::Reserve(local_id)),
        ("abcde", Some('a'), RejoinStep::Remove(local_id)),
        ("abcde", Some('b'), RejoinStep::WaitFor("b".into())),
        ("acde", Some('b'), RejoinStep::WaitFor("b".into())),
        ("aBcde", None, RejoinStep::WaitFor("b".into())),
        ("Abcde", None, RejoinStep::Reserve(local_id)),
        ("bcde", Some('a'), RejoinStep::AddLearner),
        ("Bcde", None, RejoinStep::WaitFor("b".into())),
    ] {
        let step = decide_rejoin(
            "a",
            &parse_urls("abcde"),
            &parse_members(members),
            reserved.map(u64::from),
        );
        assert_eq!(step, expected, "{members} {reserved:?}");
    }
}

#[test]
fn catalog_ids_are_compared_without_their_format_version_if_both_hosts_report_that() {
    let create_id = |hash, unversioned_hash| CatalogId { revision: 2, hash, unversioned_hash };
    let previous_id: CatalogId = serde_json::from_str(r#"{"revision": 2, "hash": 7}"#).unwrap();
    assert_eq!(create_id(7, Some(1)), create_id(8, Some(1)));
    assert_ne!(create_id(7, Some(1)), create_id(8, Some(2)));
    assert_eq!(create_id(7, Some(1)), previous_id);
    assert_ne!(create_id(8, Some(1)), previous_id);
}
