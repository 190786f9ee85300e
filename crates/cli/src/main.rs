//! The `trunkline` binary. See the library for all that it does.

fn main() -> std::process::ExitCode {
    trunkline::main()
}
