package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
import java.util.Collection;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Picks the field of a file's ids where the user named none. An empty name stands for content. */
final class IdChoice {
  private IdChoice() {}

  /**
   * The field of the feed's earlier loads, or else the one with the likeliest name. Not every load
   * leaves a record, so where the two differ the index's listings have the last word.
   *
   * @param index null if it has no listings
   */
  static String of(
      FileSurvey survey, FeedRecord record, @Nullable TargetIndex index, boolean sameFeed) {
    Set<String> fields = survey.fields().keySet();
    String likeliest = likeliest(fields);
    String own = likeliest(fields.stream().filter(name -> !survey.isExtension(name)).toList());
    String picked = own.isEmpty() ? likeliest : own;
    String recorded = record.idField(fields);
    String first = recorded == null ? picked : recorded;
    String second = recorded == null ? likeliest : picked;
    boolean inDoubt = !first.equals(second) && (recorded == null || !record.hasIdField(second));
    String field = inDoubt && index != null && index.hasIdsFrom(second, first) ? second : first;
    if (sameFeed && field.equals(likeliest) && !field.equals(picked)) {
      throw new CommandException(
          "The index has ids from %s, which is in another namespace and may not be a listing's own; pass --id-field %s if it is, or load the feed into a new index."
              .formatted(Quote.of(field), field));
    }
    if (!sameFeed && recorded == null && survey.hasIdColumnBeside(field)) {
      throw new CommandException(
          "The table has an _id column and another of ids; pass --id-field _id, or --same-feed for the ids that earlier loads gave it.");
    }
    return field;
  }

  private static String likeliest(Collection<String> fields) {
    return Objects.requireNonNullElse(Ids.likeliest(fields), "");
  }
}
