package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.client.Json;
import java.util.function.Consumer;

/** The second pass over a file: converts each row, gives it its id and sends it. */
record Loader(Converter converter, Ids ids, Consumer<BulkSender.Item> sink, Tally tally)
    implements Consumer<Row> {
  @Override
  public void accept(Row row) {
    switch (row) {
      case Row.Listing listing -> load(listing);
      case Row.Unreadable bad -> tally.refuse(bad.line(), bad.reason());
      case Row.Note _, Row.ExportStart _, Row.ExportEnd _ -> {}
    }
  }

  private void load(Row.Listing row) {
    JsonNode stated = ids.stated(row);
    converter.convert(row.fields());
    byte[] source = Json.bytes(row.fields());
    String id = ids.assign(row, stated, source);
    if (id == null) {
      tally.refuse(row.line(), "it has no id in " + Quote.of(ids.source()));
    } else {
      sink.accept(new BulkSender.Item(row.line(), id, row.version(), source));
    }
  }
}
