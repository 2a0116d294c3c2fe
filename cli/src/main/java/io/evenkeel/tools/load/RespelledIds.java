package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongHashSet;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ids that an earlier release read otherwise: 0.2.0 left a dump's escapes in, and 0.3.0 read a
 * workbook's 2026-0017 as 17. A listing that the index has under such a spelling stays there, so
 * that a feed is not doubled by an upgrade. But 17 may be another feed's, so the rows are compared.
 */
final class RespelledIds {
  private static final int BATCH = 500;

  private record Row(String id, String former, FileRow.Listing listing) {}

  private final String idField;
  private final TargetIndex target;
  private final Converter converter;
  private final List<Row> batch = new ArrayList<>();
  private final LongHashSet ofRows = new LongHashSet();

  // Ids by their former spellings. A listing is sure once its source spells the present one.
  private final Map<String, String> sure = new HashMap<>();
  private final Map<String, String> likely = new HashMap<>();

  private long equal;
  private @Nullable Row unlike;

  private RespelledIds(String idField, TargetIndex target, Converter converter) {
    this.converter = converter;
    this.idField = idField;
    this.target = target;
  }

  /** By each id, the former spelling under which alone the index has it. */
  static Map<String, String> find(
      ListingFile file,
      String idField,
      TargetIndex target,
      Converter converter,
      Comparison.Allowed allowed)
      throws IOException {
    var found = new RespelledIds(idField, target, converter);
    file.readAhead("Matching", found::add);
    return found.finish(allowed);
  }

  private void add(FileRow row) {
    if (row instanceof FileRow.Listing listing) {
      String id = idIn(listing.fields());
      String former = listing.former() == null ? null : idIn(listing.former());
      if (id != null) {
        ofRows.add(Hashes.of(id));
      }
      if (id != null && former != null && !former.equals(id)) {
        batch.add(new Row(id, former, listing));
      }
    }
    if (batch.size() == BATCH) {
      compare();
    }
  }

  private void compare() {
    Map<String, Stored> stored =
        target.read(
            batch.stream().flatMap(row -> Stream.of(row.id(), row.former())).toList(), true);
    for (Row row : batch) {
      if (!requireNonNull(stored.get(row.id())).found()
          && requireNonNull(stored.get(row.former())).source() instanceof ObjectNode source) {
        compare(row, source);
      }
    }
    batch.clear();
  }

  private void compare(Row row, ObjectNode source) {
    String stated = idIn(source);
    if (row.id().equals(stated)) {
      sure.put(row.former(), row.id());
    } else if (stated == null || stated.equals(row.former())) {
      if (isStoredAs(row.listing(), source)) {
        likely.put(row.former(), row.id());
        equal++;
      } else {
        likely.putIfAbsent(row.former(), row.id());
        unlike = unlike == null ? row : unlike;
      }
    }
  }

  private boolean isStoredAs(FileRow.Listing row, ObjectNode source) {
    ObjectNode earlier = row.written();
    try {
      converter.convert(earlier);
    } catch (Converter.Misread e) {
      return false;
    }
    return JsonRows.parse(ClientJson.bytes(earlier)).equals(source);
  }

  /** Unless the user says so, the feed is the same only if most rows equal their listings. */
  private Map<String, String> finish(Comparison.Allowed allowed) {
    compare();
    if (unlike != null && !allowed.replace() && 2 * equal + sure.size() <= likely.size()) {
      likely.keySet().removeIf(former -> ofRows.contains(Hashes.of(former)));
      if (!allowed.append() && !likely.isEmpty()) {
        throw new CommandException(
            "An earlier release read the id %s on line %d as %s, under which the index has a different listing; pass --append to keep both, or if the row is an edit, first load the file that the index was last loaded from."
                .formatted(
                    Quote.of(unlike.id()), unlike.listing().line(), Quote.of(unlike.former())));
      }
      likely.clear();
    }
    likely.putAll(sure);
    var formers = new HashMap<String, String>();
    likely.forEach((former, id) -> formers.put(id, former));
    formers.values().removeIf(former -> ofRows.contains(Hashes.of(former)));
    return formers;
  }

  private @Nullable String idIn(ObjectNode fields) {
    return Ids.in(fields, idField);
  }
}
