//! Frames on a link. An empty frame only shows that its sender is alive.

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{SinkExt, Stream, StreamExt, stream};
use minicbor::{Decode, Encode};
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::Link;
use crate::encoding::{decode, encode};

const FRAME_BYTES_MAX: usize = 32 << 20;
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);

/// The limit on connecting, with the transport's handshake and ours.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) type Frames = Framed<Link, LengthDelimitedCodec>;

pub(crate) fn frames(link: Link) -> Frames {
    let mut frames =
        LengthDelimitedCodec::builder().max_frame_length(FRAME_BYTES_MAX).new_framed(link);
    // Gather small frames into few writes.
    frames.set_backpressure_boundary(256 << 10);
    frames
}

pub(crate) async fn send(
    frames: &mut Frames,
    message: &(impl Encode<()> + Sync),
) -> io::Result<()> {
    frames.send(encode(message)).await
}

/// The next message. The end of the link, or `silence_max` without any frame, is an error.
pub(crate) async fn receive<T: for<'b> Decode<'b, ()>>(
    frames: &mut (impl Stream<Item = io::Result<BytesMut>> + Unpin),
    silence_max: Duration,
) -> io::Result<T> {
    loop {
        let frame = timeout(silence_max, frames.next()).await?;
        let frame = frame.ok_or(io::ErrorKind::ConnectionReset)??;
        if !frame.is_empty() {
            return decode(&frame);
        }
    }
}

pub(crate) fn keepalives() -> BoxStream<'static, io::Result<Bytes>> {
    stream::repeat(())
        .then(|()| async {
            sleep(KEEPALIVE_INTERVAL).await;
            Ok(Bytes::new())
        })
        .boxed()
}
