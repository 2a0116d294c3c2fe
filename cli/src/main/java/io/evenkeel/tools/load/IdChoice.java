package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClientJson;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the field of a file's ids where the user named none. An empty name stands for content.
 * Feeds may have the same fields, and not every load leaves a record, so the surest sign comes
 * first: where the index has the file's unchanged rows.
 */
final class IdChoice {
  private static final int MAX_FIELDS_TRIED = 100;
  private static final int MAX_ID_BYTES = 512;

  private record Trial(String field, String id, JsonNode row) {}

  private final FileSurvey survey;
  private final FeedRecord record;
  private final FieldPlan plan;
  private final boolean sameFeed;

  IdChoice(FileSurvey survey, FeedRecord record, FieldPlan plan, boolean sameFeed) {
    this.survey = survey;
    this.record = record;
    this.plan = plan;
    this.sameFeed = sameFeed;
  }

  /** The index is null if it does not exist. */
  String field(@Nullable TargetIndex index) {
    Set<String> fields = survey.fields().keySet();
    String likeliest = likeliest(fields);
    String own = likeliest(fields.stream().filter(name -> !survey.isExtension(name)).toList());
    String picked = own.isEmpty() ? likeliest : own;
    List<String> recorded = List.copyOf(record.idFields(fields).keySet());
    List<String> usual =
        Stream.concat(recorded.stream(), Stream.of(picked, likeliest)).distinct().toList();
    Optional<String> proven = Optional.empty();
    if (index != null) {
      List<String> others =
          Stream.concat(Stream.of(""), fields.stream()).limit(MAX_FIELDS_TRIED).toList();
      proven = proven(index, usual, picked).or(() -> proven(index, others, picked));
    }
    String field = proven.orElseGet(() -> unproven(index, recorded, picked, likeliest));
    if (sameFeed && field.equals(likeliest) && !field.equals(picked)) {
      throw new CommandException(
          "The index has ids from %s, which is in another namespace and may not be a listing's own; pass --id-field %s if it is, or load the feed into a new index."
              .formatted(Quote.of(field), field));
    }
    if (!sameFeed && recorded.isEmpty() && proven.isEmpty() && survey.hasIdColumnBeside(field)) {
      throw new CommandException(
          "The table has an _id column and another of ids; pass --id-field _id, or --same-feed for the ids that earlier loads gave it.");
    }
    return field;
  }

  /**
   * The first of the fields under whose values the index has the most rows unchanged. A row that
   * lacks the picked field says nothing for content, since it is stored there under either choice.
   */
  private Optional<String> proven(TargetIndex index, List<String> fields, String picked) {
    Converter converter = plan.converter();
    Converter forIds = plan.idConverter(plan.idTypes(record.idTypes()));
    var trials = new ArrayList<Trial>();
    for (FileRow.Listing row : survey.sample()) {
      ObjectNode stored = row.fields().deepCopy();
      try {
        converter.convert(stored);
      } catch (Converter.Misread neverStored) {
        continue;
      }
      JsonNode source = JsonRows.parse(ClientJson.bytes(stored));
      boolean lacksId = !picked.isEmpty() && Ids.guessed(picked).stated(row) == null;
      for (String field : fields) {
        if (field.isEmpty() && lacksId) {
          continue;
        }
        Ids.Id id =
            field.isEmpty()
                ? new Ids.Id(Ids.ofContent().fromContent(forIds.forId(row.written())), true)
                : Ids.from(field).stated(row);
        if (id != null && id.text().getBytes(UTF_8).length <= MAX_ID_BYTES) {
          trials.add(new Trial(field, id.text(), source));
        }
      }
    }
    Map<String, Stored> found =
        index.read(trials.stream().map(Trial::id).distinct().toList(), true);
    var proofs = new LinkedHashMap<String, Integer>();
    fields.forEach(field -> proofs.put(field, 0));
    for (Trial trial : trials) {
      Stored there = requireNonNull(found.get(trial.id()));
      if (there.found() && agree(trial.row(), there.source())) {
        proofs.merge(trial.field(), 1, Integer::sum);
      }
    }
    return proofs.entrySet().stream()
        .filter(field -> field.getValue() > 0)
        .reduce((best, next) -> next.getValue() > best.getValue() ? next : best)
        .map(Map.Entry::getKey);
  }

  /** Whether they share most of the row's fields, and differ in none of those. */
  private static boolean agree(JsonNode row, JsonNode listing) {
    List<String> shared = row.propertyStream().map(Map.Entry::getKey).filter(listing::has).toList();
    return 2 * shared.size() > row.size()
        && shared.stream().allMatch(key -> row.get(key).equals(listing.get(key)));
  }

  private String unproven(
      @Nullable TargetIndex index, List<String> recorded, String picked, String likeliest) {
    if (recorded.isEmpty()) {
      boolean as030 =
          index != null && !likeliest.equals(picked) && index.hasIdsFrom(likeliest, picked);
      return as030 ? likeliest : picked;
    }
    var rivals = new ArrayList<>(recorded);
    if (index != null
        && !record.hasIdField(picked)
        && index.hasIdsFrom(picked, recorded.getFirst())) {
      rivals.add(picked);
    }
    if (rivals.size() == 1) {
      return rivals.getFirst();
    } else if (!sameFeed && rivals.contains(picked)) {
      return picked; // As with no record. Nothing is replaced on its word.
    }
    throw new CommandException(
        "Feeds like this one have ids from %s, and no unchanged row shows which it is; pass --id-field or --content-ids."
            .formatted(String.join(" or ", rivals.stream().map(IdChoice::describe).toList())));
  }

  static String describe(String field) {
    return field.isEmpty() ? "the rows' content" : Quote.of(field);
  }

  private static String likeliest(Collection<String> fields) {
    return Objects.requireNonNullElse(Ids.likeliest(fields), "");
  }
}
