package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.load.BulkItem.Guard;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A later pass over a file: converts each row, gives it its id and hands it on as a write. */
final class Loader implements Consumer<FileRow> {
  /** Which of the rows' versions go with them. */
  enum Versions {
    /** Those that are marked as external. */
    MARKED,
    /** All, as external ones. */
    EXTERNAL,
    /** All, each as it was: the file is an export. */
    EXPORTED
  }

  private final Converter converter;
  private final Converter idConverter;
  private final Ids ids;
  private final FormerIds formerIds;
  private final @Nullable Origins origins;
  private final Versions versions;
  private final Consumer<BulkItem> sink;
  private final RowTally tally;
  private long rows;
  private boolean hashedFields;

  /**
   * A write whose id was guessed comes with the guard {@code EQUAL}. Without {@code origins}, any
   * row may repeat an id.
   */
  Loader(
      Converter converter,
      Converter idConverter,
      Ids ids,
      @Nullable Origins origins,
      Versions versions,
      Consumer<BulkItem> sink,
      RowTally tally) {
    this.converter = converter;
    this.idConverter = idConverter;
    this.ids = ids;
    this.origins = origins;
    this.formerIds = new FormerIds(idConverter);
    this.versions = versions;
    this.sink = sink;
    this.tally = tally;
  }

  /** As {@link FileSurvey#rows}. */
  long rows() {
    return rows;
  }

  /** Whether the id of some row depended on the types of its fields. */
  boolean hashedFields() {
    return hashedFields;
  }

  @Override
  public void accept(FileRow row) {
    switch (row) {
      case FileRow.Listing listing -> load(listing);
      case FileRow.Deleted deleted -> delete(deleted);
      case FileRow.Unreadable bad -> tally.refuse(bad.line(), bad.reason());
      case FileRow.Columns _,
          FileRow.Extensions _,
          FileRow.Note _,
          FileRow.ExportStart _,
          FileRow.ExportEnd _ -> {
        return;
      }
    }
    rows++;
  }

  private void load(FileRow.Listing row) {
    Ids.Id stated = ids.stated(row);
    if (stated == null && ids.mustBeStatedBy(row)) {
      tally.refuse(row.line(), "it has no id in " + Quote.of(ids.source()));
      return;
    }
    if (stated != null && origins != null && !origins.claim(stated.text(), row.origin())) {
      tally.refuse(
          row.line(),
          "the hit %s of %s shares its id with one of another index or routing; load each index apart, or pass --id-field or --content-ids"
              .formatted(Quote.of(stated.text()), Quote.of(row.origin())));
      return;
    }
    boolean needsWritten = row.stored() == null && (stated == null || stated.guessed());
    ObjectNode written = needsWritten ? row.written() : null;
    byte[] source;
    try {
      source = sourceOf(row);
    } catch (Converter.Misread e) {
      tally.refuse(row.line(), requireNonNull(e.getMessage()));
      return;
    }
    FileRow.Version version = row.version();
    if (version == null && versions == Versions.EXTERNAL) {
      tally.refuse(row.line(), "it is not a hit with a _version");
      return;
    }
    Guard guard = version == null ? Guard.NONE : guard(version);
    String id;
    IdSource from = new IdSource.Given();
    if (stated == null && written != null) {
      hashedFields = true;
      from = new IdSource.Content(formerIds.of(written.deepCopy()));
      id = ids.fromContent(idConverter.forId(written));
    } else if (stated == null) {
      id = ids.fromContent(source);
    } else if (written != null) {
      id = stated.text();
      guard = Guard.EQUAL;
      from = new IdSource.Guessed(() -> idConverter.forId(written.deepCopy()));
    } else {
      id = stated.text();
      from = row.origin().isEmpty() ? from : new IdSource.Hit();
    }
    long number = version == null ? 0 : version.number();
    sink.accept(new BulkItem(row.line(), id, guard, number, source, from));
  }

  private byte[] sourceOf(FileRow.Listing row) throws Converter.Misread {
    if (row.stored() != null) {
      return row.stored().getBytes(UTF_8);
    }
    converter.convert(row.fields());
    return ClientJson.bytes(row.fields());
  }

  private void delete(FileRow.Deleted row) {
    Guard guard =
        row.version().external() || versions == Versions.EXTERNAL ? Guard.EXTERNAL : Guard.EXPORTED;
    sink.accept(new BulkItem(row.line(), row.id(), guard, row.version().number(), null));
  }

  private Guard guard(FileRow.Version version) {
    return switch (versions) {
      case MARKED -> version.external() ? Guard.EXTERNAL : Guard.NONE;
      case EXTERNAL -> Guard.EXTERNAL;
      case EXPORTED -> version.external() ? Guard.EXTERNAL : Guard.EXPORTED;
    };
  }
}
