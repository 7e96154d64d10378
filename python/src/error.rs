//! Converts errors to the exceptions of `pinrank.errors`.

use pinrank_client::Error;
use pyo3::prelude::*;

/// Returns the exception whose class has the code of `error`.
pub fn create_exception(py: Python<'_>, error: Error) -> PyErr {
    let arguments = (error.code.as_str(), error.message);
    py.import("pinrank.errors")
        .and_then(|module| module.call_method1("_create_error", arguments))
        .map_or_else(|failure| failure, PyErr::from_value)
}

/// Returns an `InvalidArgumentError` about the argument `subject`.
pub fn reject_argument(py: Python<'_>, subject: &str, cause: impl std::fmt::Display) -> PyErr {
    create_exception(py, Error::invalid_argument(format!("{subject}: {:.500}", cause.to_string())))
}
