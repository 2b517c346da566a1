//! The entry point of the `cofit` program. All of its code is in the library of the same name.

fn main() -> std::process::ExitCode {
    cofit::main()
}
