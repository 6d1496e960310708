//! Handing what a custom transport has received to iroh.

use std::io::IoSliceMut;

use iroh::endpoint::transports::RecvInfo;
use iroh_base::CustomAddr;
use noq_udp::RecvMeta;

/// Puts one datagram in each buffer, with its source, and returns how many there were. It takes no
/// more than fit. An oversized datagram is cut short, and then fails to decrypt.
pub(crate) fn fill(
    buffers: &mut [IoSliceMut<'_>],
    metas: &mut [RecvMeta],
    infos: &mut [RecvInfo],
    datagrams: impl Iterator<Item = (CustomAddr, impl AsRef<[u8]>)>,
) -> usize {
    let mut count = 0;
    for (buffer, (source, datagram)) in buffers.iter_mut().zip(datagrams) {
        let length = datagram.as_ref().len().min(buffer.len());
        buffer[..length].copy_from_slice(&datagram.as_ref()[..length]);
        metas[count] = RecvMeta::default();
        metas[count].len = length;
        metas[count].stride = length;
        infos[count] = RecvInfo::new(source, None);
        count += 1;
    }
    count
}
