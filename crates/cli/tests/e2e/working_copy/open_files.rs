//! What a program writes to a file that a command has replaced is not lost.

use super::{Kind, printed};
use crate::harness::needs;

#[test]
fn a_later_write_to_another_users_replaced_file_is_kept() {
    if !(needs::root() && needs::programs(&["setpriv"])) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo old > notes");
    let script = r#"set -e; chown 61001 notes; elsewhere 'echo new > notes'; exec 3>> notes
        ordinary() { setpriv --bounding-set=-lease --inh-caps=-lease trunkline "$@" > ../said 3>&-; }
        ordinary pull; ordinary status; echo mine >&3; ordinary status
        cat notes .trunkline/displaced/*/overwritten/notes"#;
    assert_eq!(printed(&cluster, script), "new\nold\nmine\n");
}
