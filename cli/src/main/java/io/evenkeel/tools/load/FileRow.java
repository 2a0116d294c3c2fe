package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One record of a file. Its line is the one on which it starts. */
sealed interface FileRow {
  /**
   * A listing, with what the file says of it apart from its fields.
   *
   * @param stored the text of a listing that a cluster has stored, which is to be sent as it is
   * @param origin the index and routing of a hit, or empty
   * @param former the fields as the first release that loaded such a file read them, if they differ
   */
  record Listing(
      long line,
      ObjectNode fields,
      @Nullable JsonNode id,
      @Nullable Version version,
      @Nullable String stored,
      String origin,
      @Nullable ObjectNode former)
      implements FileRow {
    Listing(long line, ObjectNode fields, @Nullable JsonNode id) {
      this(line, fields, id, null, null, "", null);
    }

    /**
     * A copy of the fields in the reading that ids are made from, which never changes: a dump's
     * escapes are left in, for example. Call it before they are respelled.
     */
    ObjectNode written() {
      return (former == null ? fields : former).deepCopy();
    }
  }

  /** An id that was deleted from the index of an export. */
  record Deleted(long line, String id, Version version) implements FileRow {}

  record Version(long number, boolean external) {}

  /** A table's headings as they are written, and the field that each becomes. */
  record Columns(List<String> headings, List<String> fields, char separator) implements FileRow {}

  /** The fields of an XML feed that are in another namespace than its listings. */
  record Extensions(Set<String> fields) implements FileRow {}

  /** Something that the reader decided, and the user should know. */
  record Note(String text) implements FileRow {}

  record Unreadable(long line, String reason) implements FileRow {}

  /** The first line of an export. */
  record ExportStart(long line, ExportFormat.Index index) implements FileRow {}

  /**
   * The last line of an export.
   *
   * @param rows how many listings and deleted ids come before it
   * @param index the index again, if it changed meanwhile
   */
  record ExportEnd(long line, long rows, ExportFormat.@Nullable Index index) implements FileRow {}
}
