//! `cofit synth` on its own, for working on the generator without building the rest.

use clap::Parser;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: cofit_synth::Args,
}

fn main() -> Result<(), String> {
    println!("{}", cofit_synth::run(Command::parse().args).map_err(|error| error.to_string())?);
    Ok(())
}
