package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;

/** One record of a file. Its line is the one on which it starts. */
sealed interface Row {
  /** A listing, with the id and external version that the file gives it apart from its fields. */
  record Listing(long line, ObjectNode fields, @Nullable JsonNode id, @Nullable Long version)
      implements Row {}

  /** Something that the reader decided, and the user should know. */
  record Note(String text) implements Row {}

  record Unreadable(long line, String reason) implements Row {}

  /** The first line of an export: the body that creates its index. */
  record ExportStart(long line, JsonNode definition) implements Row {}

  /** The last line of an export. It has the definition again if that changed meanwhile. */
  record ExportEnd(long line, long listings, @Nullable JsonNode definition) implements Row {}
}
