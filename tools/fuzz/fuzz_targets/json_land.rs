//! The body of `POST /v1/land`, through to its verdict.

#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok((request, _branch)) = trunkline_http::parse_json_land(data) {
        assert!(request.objects.iter().all(|object| object.unpack().is_ok()));
        trunkline_fuzz::check_land(&request);
    }
});
