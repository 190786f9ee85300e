//! What the answers of an S3 server mean. No real server gives these answers on demand.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use trunkline_store::{BlobStore, Config, Error};

/// An endpoint that gives these statuses and error codes in turn, and then repeats the last.
fn endpoint(answers: Vec<(u16, &'static str)>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (number, mut link) in listener.incoming().flatten().enumerate() {
            let head = BufReader::new(&link).lines().map_while(Result::ok);
            head.take_while(|line| !line.is_empty()).for_each(drop);
            let (status, code) = answers[number.min(answers.len() - 1)];
            let body = format!("<Error><Code>{code}</Code></Error>");
            let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
            write!(link, "HTTP/1.1 {status} Refused\r\n{headers}\r\n\r\n{body}").ok();
        }
    });
    url
}

fn bucket(endpoints: &[String]) -> BlobStore {
    let secret = tempfile::NamedTempFile::new().unwrap();
    let file = format!(
        "endpoints = {endpoints:?}\nbucket = 'b'\nregion = 'r'\nallow_http = true\n\
         access_key_id = 'id'\nsecret_key_file = {:?}",
        secret.path()
    );
    BlobStore::open(&Config::S3(toml::from_str(&file).unwrap())).unwrap()
}

#[tokio::test]
async fn an_endpoint_without_the_bucket_says_nothing_about_a_key() {
    let (bad, good) = (endpoint(vec![(404, "NoSuchBucket")]), endpoint(vec![(404, "NoSuchKey")]));
    let id = trunkline_model::ObjectId([1; 32]);
    assert!(matches!(bucket(std::slice::from_ref(&bad)).get(id).await, Err(Error::Unavailable(_))));
    assert!(bucket(std::slice::from_ref(&bad)).get_named("name").await.is_err());
    assert!(bucket(&[bad, good]).get(id).await.unwrap().is_none());
}

#[tokio::test]
async fn a_request_outlasts_more_throttling_than_it_has_attempts() {
    let answers = [vec![(503, "SlowDown"); 3], vec![(429, ""), (404, "NoSuchKey")]].concat();
    assert_eq!(bucket(&[endpoint(answers)]).get_named("name").await.unwrap(), None);
}
