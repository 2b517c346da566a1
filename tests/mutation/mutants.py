"""Finds the places at which Rust code can be mutated, and compiles many mutants into one build.

Each mutant is guarded by a call of `mutant(N)`, which is true only if `COFIT_MUTANT` is N. This is
the method of mutant schemata (Untch, Offutt and Harrold, 1993). The call is placed so that it is
made only where the mutant would change a value, and it notes that in the file `COFIT_REACHED`.
"""

from dataclasses import dataclass
from pathlib import Path

import tree_sitter_rust
from tree_sitter import Language, Parser

PARSER = Parser(Language(tree_sitter_rust.language()))
COMPARISONS = {"==", "!=", "<", "<=", ">", ">="}
STATEMENTS = {
    "assignment_expression",
    "await_expression",
    "call_expression",
    "compound_assignment_expr",
    "try_expression",
}
# The text that goes before and after the original code, for each kind of mutant.
GUARDS = {
    "never true": ("((", ") && !crate::mutant({}))"),
    "never false": ("((", ") || crate::mutant({}))"),
    "deleted": ("if !crate::mutant({}) {{ ", " }}"),
}
SWITCH = """
#[allow(dead_code)]
fn mutant(number: usize) -> bool {
    use std::io::Write;
    use std::sync::atomic::{AtomicBool, Ordering};
    static REACHED: [AtomicBool; 10_000] = [const { AtomicBool::new(false) }; 10_000];
    static CHOSEN: std::sync::OnceLock<Option<usize>> = std::sync::OnceLock::new();
    if !REACHED[number].swap(true, Ordering::Relaxed)
        && let Ok(path) = std::env::var("COFIT_REACHED")
        && let Ok(mut file) = std::fs::File::options().append(true).open(path)
    {
        file.write_all(format!("{number}\\n").as_bytes()).ok();
    }
    *CHOSEN.get_or_init(|| std::env::var("COFIT_MUTANT").ok()?.parse().ok()) == Some(number)
}
"""


@dataclass(frozen=True)
class Mutant:
    path: Path
    line: int
    start: int
    end: int
    kind: str
    code: str

    def __str__(self):
        return f"{self.path}:{self.line}: {self.kind}: {' '.join(self.code.split())[:110]}"


def operator(node):
    return node.type == "binary_expression" and node.child_by_field_name("operator").type


def is_condition(node):
    """Whether `node` is a comparison, an `if`'s condition, or an operand of `&&` or `||`."""
    parent = node.parent
    if node.type.startswith("let_") or operator(node) in ("&&", "||") or not node.is_named:
        return False
    is_tested = parent.type == "if_expression" and node == parent.child_by_field_name("condition")
    is_operand = parent.type == "let_chain" or operator(parent) in ("&&", "||")
    return "comment" not in node.type and (is_tested or is_operand or operator(node) in COMPARISONS)


def is_statement(node):
    if node.type != "expression_statement" or not node.text.endswith(b";"):
        return False
    # A statement that ends a borrow cannot be made conditional.
    is_left_out = node.text.startswith((b"metrics::", b"drop(", b"transaction.commit()"))
    return node.children[0].type in STATEMENTS and not is_left_out


def nodes_below(node):
    """Yields all nodes that run in the product, and so none in tests or constants."""
    for child in node.children:
        is_constant = child.type in ("const_item", "static_item") or b"const fn" in child.text[:25]
        if child.type != "mod_item" and not is_constant:
            yield child
            yield from nodes_below(child)


def find(path):
    """Yields every mutant of one file."""
    for node in nodes_below(PARSER.parse(path.read_bytes()).root_node):
        kinds = ["never true", "never false"] if is_condition(node) else []
        for kind in ["deleted"] if is_statement(node) else kinds:
            line = node.start_point[0] + 1
            yield Mutant(path, line, node.start_byte, node.end_byte, kind, node.text.decode())


def instrumented(mutants):
    """Returns the new text of each file. A mutant's number is its index in `mutants`."""
    texts = {}
    for path in {mutant.path for mutant in mutants}:
        insertions = []
        for number, mutant in enumerate(mutants):
            if mutant.path == path:
                before, after = (text.format(number) for text in GUARDS[mutant.kind])
                insertions.append((mutant.start, (1, -mutant.end, number), before))
                insertions.append((mutant.end, (0, -mutant.start, -number), after))
        text = path.read_bytes()
        for at, _, inserted in sorted(insertions, reverse=True):
            text = text[:at] + inserted.encode() + text[at:]
        texts[path] = text
    for root in {Path(*path.parts[:3], "lib.rs") for path in texts}:
        texts[root] = texts.get(root, root.read_bytes()) + SWITCH.encode()
    return texts
