package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.client.Json;
import io.evenkeel.wire.Hashes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The second pass over a file: gives each row its id, converts it and sends it. */
final class Loader implements Consumer<Row> {
  private final Converter converter;
  private final @Nullable String idField;
  private final Lanes lanes;
  private final Tally tally;
  private long position;

  Loader(Converter converter, @Nullable String idField, Lanes lanes, Tally tally) {
    this.converter = converter;
    this.idField = idField;
    this.lanes = lanes;
    this.tally = tally;
  }

  @Override
  public void accept(Row row) {
    switch (row) {
      case Row.Listing listing -> load(listing);
      case Row.Unreadable bad -> tally.refuse(bad.line(), bad.reason());
      case Row.ExportStart _, Row.ExportEnd _ -> {}
    }
  }

  private void load(Row.Listing row) {
    position++;
    JsonNode given = idField == null ? row.id() : find(row.fields(), idField);
    if (given != null && !isId(given)) {
      tally.refuse(row.line(), "it has no id in " + Quote.of(idField == null ? "_id" : idField));
      return;
    }
    converter.convert(row.fields());
    byte[] source = Json.bytes(row.fields());
    String id = given == null ? madeUpId(source) : given.asText();
    lanes.add(new BulkSender.Item(row.line(), id, row.version(), source));
  }

  /** The same in every run, so that a load that was cut short can simply be run again. */
  private String madeUpId(byte[] source) {
    return position + "-" + Long.toHexString(Hashes.of(source, 0, source.length));
  }

  private static JsonNode find(ObjectNode fields, String path) {
    if (fields.has(path)) {
      return fields.get(path);
    }
    JsonNode value = fields;
    for (String name : path.split("\\.", -1)) {
      value = value.path(name);
    }
    return value;
  }

  private static boolean isId(JsonNode value) {
    return value.isNumber() || (value.isTextual() && !value.textValue().isEmpty());
  }
}
