package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.Json;
import io.evenkeel.tools.load.Item.Guard;
import java.util.function.Consumer;

/** A later pass over a file: converts each row, gives it its id and hands it on as a write. */
final class Loader implements Consumer<Row> {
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
  private final Ids ids;
  private final Versions versions;
  private final Consumer<Item> sink;
  private final Tally tally;
  private long rows;

  /** A write whose id was guessed comes with the guard {@code ABSENT}. */
  Loader(Converter converter, Ids ids, Versions versions, Consumer<Item> sink, Tally tally) {
    this.converter = converter;
    this.ids = ids;
    this.versions = versions;
    this.sink = sink;
    this.tally = tally;
  }

  /** As {@link Survey#rows}. */
  long rows() {
    return rows;
  }

  @Override
  public void accept(Row row) {
    switch (row) {
      case Row.Listing listing -> load(listing);
      case Row.Deleted deleted -> delete(deleted);
      case Row.Unreadable bad -> tally.refuse(bad.line(), bad.reason());
      case Row.Columns _, Row.Note _, Row.ExportStart _, Row.ExportEnd _ -> {
        return;
      }
    }
    rows++;
  }

  private void load(Row.Listing row) {
    JsonNode stated = ids.stated(row);
    byte[] source;
    try {
      source = sourceOf(row);
    } catch (Converter.Misread e) {
      tally.refuse(row.line(), requireNonNull(e.getMessage()));
      return;
    }
    Ids.Id id = ids.assign(row, stated, source);
    Row.Version version = row.version();
    if (id == null) {
      tally.refuse(row.line(), "it has no id in " + Quote.of(ids.source()));
    } else if (version != null) {
      sink.accept(new Item(row.line(), id.text(), guard(version), version.number(), source));
    } else if (versions == Versions.EXTERNAL) {
      tally.refuse(row.line(), "it is not a hit with a _version");
    } else {
      Guard guard = id.guessed() ? Guard.ABSENT : Guard.NONE;
      sink.accept(new Item(row.line(), id.text(), guard, 0, source));
    }
  }

  private byte[] sourceOf(Row.Listing row) throws Converter.Misread {
    if (row.stored() != null) {
      return row.stored().getBytes(UTF_8);
    }
    converter.convert(row.fields());
    return Json.bytes(row.fields());
  }

  private void delete(Row.Deleted row) {
    if (versions == Versions.EXPORTED) {
      sink.accept(
          new Item(row.line(), row.id(), guard(row.version()), row.version().number(), null));
    } else {
      tally.refuse(row.line(), "it is a delete, which only a whole export can have");
    }
  }

  private Guard guard(Row.Version version) {
    return switch (versions) {
      case MARKED -> version.external() ? Guard.EXTERNAL : Guard.NONE;
      case EXTERNAL -> Guard.EXTERNAL;
      case EXPORTED -> version.external() ? Guard.EXTERNAL : Guard.EXPORTED;
    };
  }
}
