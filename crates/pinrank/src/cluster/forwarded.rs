//! Node options that `cluster up` validates and then passes to each node.

use std::path::PathBuf;

use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Args, Command, Error, FromArgMatches};

use crate::node::NodeOptions;

pub(super) struct ForwardedOptions {
    pub values: NodeOptions,
    /// The options that the user gave, with absolute paths so that they work from any directory.
    pub arguments: Vec<String>,
}

impl Args for ForwardedOptions {
    fn augment_args(command: Command) -> Command {
        NodeOptions::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        NodeOptions::augment_args_for_update(command)
    }
}

impl FromArgMatches for ForwardedOptions {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, Error> {
        let arguments = NodeOptions::augment_args(Command::new("node"))
            .get_arguments()
            .filter(|option| {
                matches.value_source(option.get_id().as_str()) == Some(ValueSource::CommandLine)
            })
            .map(|option| format_argument(option, matches))
            .collect::<Result<Vec<_>, _>>()?
            .concat();
        Ok(Self { values: NodeOptions::from_arg_matches(matches)?, arguments })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), Error> {
        Self::from_arg_matches(matches).map(|options| *self = options)
    }
}

fn format_argument(option: &Arg, matches: &ArgMatches) -> Result<Vec<String>, Error> {
    let (id, name) = (option.get_id().as_str(), option.get_long().expect("node options are named"));
    if let Ok(Some(path)) = matches.try_get_one::<PathBuf>(id) {
        return Ok(vec![format!("--{name}={}", std::path::absolute(path)?.display())]);
    }
    if !option.get_action().takes_values() {
        return Ok(vec![format!("--{name}")]);
    }
    let values = matches.get_raw(id).into_iter().flatten();
    Ok(values.map(|value| format!("--{name}={}", value.display())).collect())
}
