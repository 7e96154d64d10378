//! The versioning and object lock requests of a test's MinIO bucket.

use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpConnector, HttpRequest, HttpResponse, ReqwestConnector};
use object_store::signer::Method;

use crate::minio::{ACCESS_KEY, Minio, SECRET_KEY};

impl Minio {
    pub async fn enable_versioning(&self) {
        self.set_versioning("Enabled").await;
    }

    /// `status` is `Enabled` or `Suspended`.
    pub async fn set_versioning(&self, status: &str) {
        let body =
            format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
        self.send_request(Method::PUT, "?versioning=", &[], &body).await;
    }

    /// Replaces the empty bucket with a versioned one that supports legal holds.
    pub async fn create_locking_bucket(&self) {
        self.send_request(Method::DELETE, "", &[], "").await;
        self.send_request(Method::PUT, "", &[("x-amz-bucket-object-lock-enabled", "true")], "")
            .await;
    }

    /// `status` is `ON` or `OFF`.
    pub async fn set_legal_hold(&self, key: &str, version_id: &str, status: &str) {
        let body = format!("<LegalHold><Status>{status}</Status></LegalHold>");
        // The request must have a checksum header. These are the base64 MD5 digests of `body`.
        let digest =
            if status == "ON" { "oK1+ndJbG6HuGA87LDxznw==" } else { "An8G3mv4SfhAibzslQjGDw==" };
        let path = format!("/{key}?legal-hold=&versionId={version_id}");
        self.send_request(Method::PUT, &path, &[("content-md5", digest)], &body).await;
    }

    pub async fn get_version_id(&self, key: &str) -> String {
        let response = self.send_request(Method::HEAD, &format!("/{key}"), &[], "").await;
        response.headers()["x-amz-version-id"].to_str().unwrap().to_owned()
    }

    pub async fn delete_object(&self, key: &str) {
        self.send_request(Method::DELETE, &format!("/{key}"), &[], "").await;
    }

    /// Returns the XML listing of all versions and delete markers.
    pub async fn list_versions(&self) -> String {
        let response = self.send_request(Method::GET, "?versions=", &[], "").await;
        String::from_utf8(response.into_body().bytes().await.unwrap().into()).unwrap()
    }

    /// `path` is relative to the bucket.
    async fn send_request(
        &self,
        method: Method,
        path: &str,
        headers: &[(&'static str, &str)],
        body: &str,
    ) -> HttpResponse {
        let mut request = HttpRequest::new(body.to_owned().into());
        *request.method_mut() = method;
        *request.uri_mut() = format!("http://{}/photos{path}", self.address).parse().unwrap();
        for (name, value) in headers {
            request.headers_mut().insert(*name, value.parse().unwrap());
        }
        let credential =
            AwsCredential { key_id: ACCESS_KEY.into(), secret_key: SECRET_KEY.into(), token: None };
        AwsAuthorizer::new(&credential, "s3", "us-east-1")
            .try_authorize(&mut request, None)
            .unwrap();
        let client =
            ReqwestConnector::default().connect(&ClientOptions::new().with_allow_http(true));
        let response = client.unwrap().execute(request).await.unwrap();
        assert!(response.status().is_success(), "{path}: {:?}", response.into_body().bytes().await);
        response
    }
}
