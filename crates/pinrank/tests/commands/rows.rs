//! `search`, `get`, `scan`, `update` and `delete`.

use serde_json::json;

use crate::harness::Shell;

#[tokio::test]
async fn reads_print_tables_and_json() {
    let shell = Shell::start().await;
    shell.import_photos(-2..5);
    assert_eq!(
        shell.run_command("search photos --vector 1,0.5 -k 2 --columns caption"),
        "_query_index  _rank  _score  id  caption\n\
         0             0      4.5     4   photo 4\n\
         0             1      3.5     3   photo 3\n"
    );
    assert_eq!(shell.read_ids("search photos --vector -1,0 --vector [1,0] -k 2"), [-2, -1, 4, 3]);
    assert_eq!(shell.read_ids("search photos --vector-ids -1,1 -k 1 --where year<2003"), [-2, 2]);
    shell.write_file("queries.jsonl", "[1, 0]\n[-1, 0]\n");
    assert_eq!(shell.read_ids("search photos --vectors-file queries.jsonl -k 1"), [4, -2]);
    assert_eq!(shell.read_ids("get photos 3 99 -1"), [3, -1]);
    assert_eq!(shell.read_result(r#"get photos 3 --columns """#), json!({"id": "3"}));
    assert_eq!(shell.read_ids("scan photos --version 2 --offset 5 --limit 1"), [3]);
    assert_eq!(shell.run_command("scan photos --where id=99"), "id  caption  year  path\n");
    shell.assert_failure("search photos --vector 1,2,3", "INVALID_ARGUMENT");
    shell.assert_failure("scan missing", "NOT_FOUND");
}

#[tokio::test]
async fn update_and_delete_change_only_the_selected_rows() {
    let shell = Shell::start().await;
    shell.import_photos(0..5);
    for command in ["delete photos", "update photos --set year=1"] {
        assert_eq!(shell.read_result(&format!("{command} --where id>1 --dry-run"))["row_count"], 3);
        shell.assert_failure(command, "--where");
    }
    assert_eq!(shell.read_result("table describe photos")["version"], 2);

    shell.run_command("update photos --ids 1 --set caption=1984 --set year=1984 --set embedding=[7,8] --set-null path");
    let expected =
        json!({"id": "1", "embedding": [7.0, 8.0], "caption": "1984", "year": 1984, "path": null});
    assert_eq!(shell.read_result("get photos 1 --columns *"), expected);
    shell.assert_failure("update photos --ids 1 --set year=1.5", "column 'year'");
    shell.write_file("ids.txt", "\u{feff}1\r\n\r\n 3\r\n");
    assert_eq!(shell.read_result("delete photos --ids-file ids.txt")["row_count"], 2);
    assert_eq!(shell.read_ids("scan photos"), [0, 2, 4]);
}

#[tokio::test]
async fn control_characters_are_escaped_in_all_output() {
    let shell = Shell::start().await;
    let text = "a\u{1b}[2J\u{9b}\u{7f}\u{202e}\r";
    shell.write_json_lines("rows.jsonl", [json!({"id": 1, "embedding": [1], text: text})]);
    shell.run_command("import photos rows.jsonl");
    for line in ["scan photos", "table describe photos", "scan photos --columns missing"] {
        for format in ["", "--json"] {
            let output = shell.create_command(&format!("{line} {format}")).output().unwrap();
            let bytes = [output.stdout, output.stderr].concat();
            assert!(
                bytes.iter().all(|byte| matches!(byte, b' '..=b'~' | b'\n')),
                "{line} {format}"
            );
            assert!(String::from_utf8(bytes).unwrap().contains("[2J"), "{line} {format}");
        }
    }
    assert_eq!(shell.read_result("scan photos")[text], text);
}

#[tokio::test]
async fn closed_pipe_ends_a_command_quietly() {
    let shell = Shell::start().await;
    shell.import_photos(0..5);
    for line in ["scan photos", "scan photos --json", "status"] {
        let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
        reader.shutdown(std::net::Shutdown::Read).unwrap();
        let output =
            shell.create_command(line).stdout(std::os::fd::OwnedFd::from(writer)).output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{line}: {output:?}");
    }
}
