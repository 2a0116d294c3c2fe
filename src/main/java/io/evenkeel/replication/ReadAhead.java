package io.evenkeel.replication;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.runtime.Address;
import io.evenkeel.store.Listing;
import io.evenkeel.store.StoreException;
import io.evenkeel.wire.Hashes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the listings that an attempt would replace before the loop gets it. The loop must read them
 * again, in the log's order, and then finds them in memory. So a slow disk holds up no heartbeat.
 */
record ReadAhead(Host host, Admissions admissions) {
  private static final Logger LOG = LoggerFactory.getLogger(ReadAhead.class);

  /** Call it on a thread that may wait for the disk. */
  void receive(Address from, WriteAttempt attempt) {
    try {
      if (host.now() - attempt.expiresNanos() < 0) {
        attempt.parts().forEach(this::read);
      }
      host.loop.execute(() -> admissions.receive(from, attempt));
    } catch (StoreException e) {
      LOG.debug("Dropped a write, because the store has failed", e);
    }
  }

  private void read(Part part) {
    long bytes = 0;
    for (int i = 0; i < part.ops().size() && bytes < Sequencer.MOST_REPLACED_BYTES; i++) {
      String id = part.ops().get(i).id();
      Listing stored = host.store.get(part.group(), part.indexId(), Hashes.of(id), id);
      bytes += stored == null || stored.source() == null ? 0 : stored.source().length;
    }
  }
}
