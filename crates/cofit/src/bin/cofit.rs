fn main() -> std::process::ExitCode {
    cofit::main()
}
