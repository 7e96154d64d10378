//! Messages, connections, authentication and hedging.
