package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.ClientJson;

/**
 * What an index has under an id.
 *
 * @param version that of the listing or of its delete, or 0 if the id was never written
 * @param source missing unless it was asked for
 */
record Stored(boolean found, long version, long seqNo, long term, JsonNode source) {
  /** From an element of an {@code _mget}'s reply. */
  static Stored of(JsonNode doc) {
    return new Stored(
        doc.path("found").asBoolean(),
        doc.path("_version").asLong(),
        doc.path("_seq_no").asLong(),
        doc.path("_primary_term").asLong(),
        doc.path("_source"));
  }

  boolean isUnchangedSince(Stored earlier) {
    return found == earlier.found
        && version == earlier.version
        && seqNo == earlier.seqNo
        && term == earlier.term;
  }

  /** Whether it is the item's row, as this release or an earlier one stores it. */
  boolean isRowOf(BulkItem item) {
    return holds(item)
        || (found
            && item.idSource() instanceof IdSource.Guessed guessed
            && JsonRows.parse(ClientJson.bytes(guessed.earlier().get())).equals(source));
  }

  boolean holds(BulkItem item) {
    return found && JsonRows.parse(requireNonNull(item.source())).equals(source);
  }
}
