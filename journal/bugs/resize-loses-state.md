# A resize forgot releases, events and a piece

**Found.** Independent testers, models, resized buffers. Frames that workers had released became
`lost`, a readout got none of its unpolled events, and a piece that was queued during the sender's
check vanished.

**Cause.** A node replaced a file as soon as it held no payload, although it was the only record of
those releases and events. The sender marked the file after its scan, not before.

**Fix.** One protocol in `open_or_create_buffer`: the node saves the content in a sparse
`NAME.previous`, deletes the old file, and copies the content into the new one before that appears.
A failed start leaves the saved file for the next. The producer's update flag and the sender's mark
order each publication and each poll before or after the scan, so nothing is lost or repeated.

**Rejected.** Building the new file beside the old one needs space for both, which a tmpfs for a 96
GB ring does not have. Without the update flag, a publication that fails may still be carried over.

**Cost.** One atomic exchange for each publication and each polled event. The flag is in padding
that was zero, so the format stays at version 2; a readout with the library of 0.2.0 works, and can
get an event twice across a resize. A resize needs space for the old file's tables.

**Tests.** `tests/unit/client/buffer_replacement_test.cpp`, and
`test_frames_released_before_a_resize_are_not_delivered_again` in
`tests/cluster/clients/test_buffer_replacement.py`.
