//! The JSON of read requests: the fields that each call accepts, and the form of the requests that
//! the server hands out.
//!
//! Flight tickets and HTTP page tokens are text that ends with the request's JSON object, so a truncated one is invalid. As JSON
//! numbers their vectors could be longer than the client's own. So they form one URL-safe string,
//! in which each is the base64 of its little-endian components, or a list of decimals.

use arrow_flight::FlightDescriptor;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;
use itertools::Itertools;
use pinrank_core::api::{
    IdSyntax, MAX_QUERY_COUNT, MAX_REQUEST_BYTES, ReadRequest, parse_json, parse_json_with_field,
};
use pinrank_core::blocking::run_computation;
use pinrank_core::{Error, Result};
use pinrank_rpc::plan::OpenRead;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

const VECTOR_SEPARATOR: &str = "~";
const COMPONENT_SEPARATOR: &str = "_";
const DECIMAL_PREFIX: &str = ".";
/// The base64 of more components could exceed the size limit. They fit in the client's request only
/// as short decimals.
const MAX_BASE64_VECTOR_BYTES: usize = MAX_REQUEST_BYTES / 3 * 2;
/// Larger inputs are converted on a blocking thread.
const MAX_INLINE_BYTES: usize = 128 << 10;
/// Room for the JSON around a page token in its request.
const TOKEN_ENVELOPE_BYTES: usize = 1024;

#[derive(Serialize)]
struct Ticket {
    #[serde(skip_serializing_if = "Option::is_none")]
    encoded_vectors: Option<String>,
    #[serde(flatten)]
    request: ReadRequest,
}

/// The request for one page over HTTP.
#[derive(Serialize)]
pub(crate) struct PageRequest {
    #[serde(flatten)]
    pub open: OpenRead,
    /// In place of the lease of `open`, if other reads share that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shared_lease: Option<String>,
}

/// The only fields that a request with a page token may have.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NextPageRequest {
    #[serde(rename = "page_token")]
    _page_token: IgnoredAny,
    limit: Option<u64>,
}

pub(crate) async fn encode_ticket(mut request: ReadRequest) -> Result<Vec<u8>> {
    let encoded_vectors = take_encoded_vectors(&mut request).await?;
    let json = serde_json::to_vec(&Ticket { encoded_vectors, request }).map_err(Error::internal)?;
    check_ticket_size("a ticket", json.len())?;
    Ok(json)
}

/// Parses the output of [`encode_ticket`], or a client's own request.
pub(crate) async fn parse_ticket(json: Bytes) -> Result<ReadRequest> {
    run_computation(json.len() > MAX_INLINE_BYTES, move || {
        let (mut request, vectors): (ReadRequest, Option<String>) =
            parse_json_with_field("request", &json, MAX_REQUEST_BYTES, "encoded_vectors")?;
        refuse_partitions(&request)?;
        if request.ticket_lease.is_some() && request.version.is_none() {
            return Err(Error::invalid_argument("ticket_lease requires version"));
        }
        if let Some(vectors) = vectors
            && request.vectors.replace(decode_vectors("encoded_vectors", &vectors)?).is_some()
        {
            return Err(Error::invalid_argument(
                "at most one of vectors and encoded_vectors is allowed",
            ));
        }
        Ok(request)
    })
    .await
}

/// Parses the descriptor of `GetFlightInfo` or `GetSchema`.
pub(crate) async fn parse_descriptor(descriptor: &FlightDescriptor) -> Result<ReadRequest> {
    let json = get_command(descriptor)?.clone();
    run_computation(json.len() > MAX_INLINE_BYTES, move || parse_client_request(&json)).await
}

/// Returns the JSON of `descriptor`.
pub(crate) fn get_command(descriptor: &FlightDescriptor) -> Result<&Bytes> {
    if !descriptor.path.is_empty() {
        return Err(Error::invalid_argument("the descriptor has a path; use only a JSON command"));
    }
    Ok(&descriptor.cmd)
}

/// Parses the body of an HTTP search: a read request, or a [`NextPageRequest`].
pub(crate) async fn parse_search_body(json: Bytes) -> Result<PageRequest> {
    run_computation(json.len() > MAX_INLINE_BYTES, move || {
        let request = IdSyntax::SafeInteger.apply_during(|| parse_client_request(&json))?;
        let Some(token) = &request.page_token else {
            refuse_partitions(&request)?;
            return Ok(PageRequest { open: OpenRead::new(request), shared_lease: None });
        };
        let subject = "page_token continues the first page's request unchanged";
        let NextPageRequest { limit, .. } = parse_json(subject, &json)?;
        let mut page = parse_page_token(token)?;
        page.open.request.limit = limit.or(page.open.request.limit);
        Ok(page)
    })
    .await
}

/// Parses a request that the server has not handed out.
fn parse_client_request(json: &[u8]) -> Result<ReadRequest> {
    let request: ReadRequest = parse_json("request", json)?;
    if request.ticket_lease.is_some() {
        return Err(Error::invalid_argument("ticket_lease is for the tickets of DoGet; use lease"));
    }
    Ok(request)
}

fn refuse_partitions(request: &ReadRequest) -> Result<()> {
    match request.partitions {
        Some(_) => Err(Error::invalid_argument("partitions is for Flight's GetFlightInfo")),
        None => Ok(()),
    }
}

pub(crate) async fn encode_page_token(mut page: PageRequest) -> Result<String> {
    let vectors = take_encoded_vectors(&mut page.open.request).await?;
    let mut token = vectors.map_or_else(String::new, |vectors| vectors + VECTOR_SEPARATOR);
    let json = serde_json::to_vec(&page).map_err(Error::internal)?;
    BASE64_URL_SAFE_NO_PAD.encode_string(json, &mut token);
    check_ticket_size("the request for the next page", token.len() + TOKEN_ENVELOPE_BYTES)?;
    Ok(token)
}

/// A page token is the request for the next page. Only a shared lease needs a signature, because the
/// holder could send any other such request, and renew its lease, without the token.
fn parse_page_token(token: &str) -> Result<PageRequest> {
    let (vectors, request) = token.rsplit_once(VECTOR_SEPARATOR).unzip();
    let json = BASE64_URL_SAFE_NO_PAD
        .decode(request.unwrap_or(token))
        .map_err(|error| Error::invalid_argument(format!("page_token: {error}")))?;
    let (mut open, shared_lease): (OpenRead, _) =
        parse_json_with_field("page_token", &json, MAX_REQUEST_BYTES, "shared_lease")?;
    if let Some(vectors) = vectors {
        open.request.vectors = Some(decode_vectors("page_token", vectors)?);
    }
    Ok(PageRequest { open, shared_lease })
}

/// Refuses to hand out a request of `byte_count` bytes that the server would not accept.
fn check_ticket_size(subject: &str, byte_count: usize) -> Result<()> {
    if byte_count > MAX_REQUEST_BYTES {
        return Err(Error::invalid_argument(format!(
            "{subject} would have {byte_count} bytes, but the limit of a request is \
             {MAX_REQUEST_BYTES}; send fewer query vectors"
        )));
    }
    Ok(())
}

async fn take_encoded_vectors(request: &mut ReadRequest) -> Result<Option<String>> {
    let byte_count = request.count_vector_bytes();
    let Some(vectors) = request.vectors.take() else { return Ok(None) };
    let encode_vector = move |vector: Vec<f32>| {
        let bytes = Vec::from_iter(vector.iter().flat_map(|value| value.to_le_bytes()));
        let base64 = BASE64_URL_SAFE_NO_PAD.encode(bytes);
        if byte_count <= MAX_BASE64_VECTOR_BYTES {
            return base64;
        }
        let select_shorter = |left, right| std::cmp::min_by_key(left, right, String::len);
        let mut decimals =
            vector.iter().map(|value| select_shorter(value.to_string(), format!("{value:e}")));
        select_shorter(base64, format!("{DECIMAL_PREFIX}{}", decimals.join(COMPONENT_SEPARATOR)))
    };
    run_computation(byte_count > MAX_INLINE_BYTES, move || {
        Ok(Some(vectors.into_iter().map(encode_vector).join(VECTOR_SEPARATOR)))
    })
    .await
}

fn decode_vectors(subject: &str, text: &str) -> Result<Vec<Vec<f32>>> {
    let mut parts = text.split(VECTOR_SEPARATOR);
    let vectors: Option<_> = parts.by_ref().take(MAX_QUERY_COUNT).map(decode_vector).collect();
    vectors
        .filter(|_| parts.next().is_none())
        .ok_or_else(|| Error::invalid_argument(format!("{subject} has malformed query vectors")))
}

fn decode_vector(text: &str) -> Option<Vec<f32>> {
    if let Some(decimals) = text.strip_prefix(DECIMAL_PREFIX) {
        return decimals.split(COMPONENT_SEPARATOR).map(|decimal| decimal.parse().ok()).collect();
    }
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
    let (components, []) = bytes.as_chunks() else { return None };
    Some(components.iter().copied().map(f32::from_le_bytes).collect())
}
