package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the field of a file's ids where the user named none, and records it. An empty name stands
 * for content. Feeds may have the same fields, and not every load leaves a record, so the surest
 * sign comes first: where the index has the file's unchanged rows.
 */
final class IdChoice {
  private static final int MAX_FIELDS_TRIED = 100;

  private final FileSurvey survey;
  private final FeedRecord record;
  private final FieldPlan plan;
  private final boolean sameFeed;
  private final boolean append;

  IdChoice(FileSurvey survey, FeedRecord record, FieldPlan plan, boolean sameFeed, boolean append) {
    this.survey = survey;
    this.record = record;
    this.plan = plan;
    this.sameFeed = sameFeed;
    this.append = append;
  }

  /** The index is null if it does not exist. */
  String field(@Nullable TargetIndex index) {
    Set<String> fields = survey.fields().keySet();
    String likeliest = likeliest(fields);
    String own = likeliest(fields.stream().filter(name -> !survey.isExtension(name)).toList());
    String picked = own.isEmpty() ? likeliest : own;
    List<String> recorded = List.copyOf(record.idFields(fields).keySet());
    List<String> tried =
        Stream.of(recorded, List.of(picked, likeliest, ""), fields)
            .flatMap(Collection::stream)
            .distinct()
            .limit(MAX_FIELDS_TRIED)
            .toList();
    IdEvidence evidence = evidence(index == null ? List.of() : survey.sample(), tried);
    Optional.ofNullable(index).ifPresent(evidence::lookUp);
    List<String> inUse =
        tried.stream().filter(one -> evidence.listingsWithIdsFrom(one) > 0).toList();
    evidence.discountRowsWithout(
        Stream.of(recorded, List.of(picked), inUse)
            .flatMap(List::stream)
            .filter(one -> !one.isEmpty())
            .toList());
    Optional<String> proven = proven(evidence, tried, recorded, picked);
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
    if (sameFeed && !append && index != null && proven.isEmpty() && !inUse.contains(field)) {
      // A lone listing may have its id in some field by chance, as 1 in a count of posts.
      int fewest = field.isEmpty() && recorded.isEmpty() ? 1 : 2;
      Stream<String> rivals =
          inUse.stream().filter(one -> evidence.listingsWithIdsFrom(one, field) >= fewest);
      requireOne(Stream.concat(Stream.of(field), rivals).toList());
      requireInUse(index, field, recorded.contains(field));
    }
    boolean mayBeNewFeed = !sameFeed || !inUse.contains(field);
    if (!recorded.contains(field) || mayBeNewFeed) {
      record.addIdField(fields, field, FeedRecord.IdUse.GUESSED);
    }
    return field;
  }

  /** For rows that all have an {@code _id}, which an earlier load may have overridden. */
  void requireNotUnderOtherIds(TargetIndex index) {
    for (var recorded : record.idFields(survey.fields().keySet()).entrySet()) {
      String field = recorded.getKey();
      List<FileRow.Listing> withTwoIds =
          survey.sample().stream()
              .filter(
                  row ->
                      field.isEmpty()
                          || !Objects.equals(Ids.text(row.id()), Ids.in(row.fields(), field)))
              .toList();
      IdEvidence evidence = evidence(withTwoIds, List.of(field));
      evidence.lookUp(index);
      boolean vouchedFor = sameFeed && recorded.getValue().contains(FeedRecord.IdUse.NAMED);
      if (evidence.unchangedRows(field) > 0 || (vouchedFor && !withTwoIds.isEmpty())) {
        throw new CommandException(
            "The rows have an _id, but the index has some under ids from %s; pass %s to keep those ids, or --id-field _id."
                .formatted(
                    describe(field), field.isEmpty() ? "--content-ids" : "--id-field " + field));
      }
    }
  }

  private IdEvidence evidence(List<FileRow.Listing> rows, List<String> fields) {
    return new IdEvidence(
        rows, fields, plan.converter(), plan.idConverter(plan.idTypes(record.idTypes())));
  }

  /** The field under whose values the index has the most rows unchanged, if it has any. */
  private Optional<String> proven(
      IdEvidence evidence, List<String> tried, List<String> recorded, String picked) {
    List<String> proven = tried.stream().filter(one -> evidence.unchangedRows(one) > 0).toList();
    if (proven.isEmpty()) {
      return Optional.empty();
    }
    Comparator<String> strength =
        Comparator.comparingLong(evidence::equalRows)
            .thenComparingLong(evidence::unchangedRows)
            .thenComparing(recorded::contains)
            .thenComparingLong(evidence::listingsWithIdsFrom)
            .thenComparing(one -> recorded.isEmpty() && one.equals(picked));
    String best = proven.stream().reduce(BinaryOperator.maxBy(strength)).orElseThrow();
    if (sameFeed) {
      requireOne(
          proven.stream()
              .filter(one -> strength.compare(one, best) == 0)
              .filter(one -> one.equals(best) || evidence.differ(one, best))
              .toList());
    }
    return Optional.of(best);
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
    if (!sameFeed && rivals.contains(picked)) {
      return picked; // As with no record. Nothing is replaced on its word.
    }
    return requireOne(rivals);
  }

  private static String requireOne(List<String> rivals) {
    if (rivals.size() > 1) {
      throw new CommandException(
          "Feeds like this one have ids from %s, and no unchanged row shows which it is; pass --id-field or --content-ids."
              .formatted(String.join(" or ", rivals.stream().map(IdChoice::describe).toList())));
    }
    return rivals.getFirst();
  }

  /** Otherwise the file's earlier copy had other ids, and its listings would be doubled. */
  private static void requireInUse(TargetIndex index, String field, boolean recorded) {
    if (index.isEmpty()) {
      return;
    }
    boolean inUse =
        field.isEmpty()
            ? index.findId(Ids::mayBeFromContent).isPresent()
            : recorded || index.hasIdsFrom(field, "");
    if (!inUse) {
      throw new CommandException(
          "No listing of the index has its id from %s, so an earlier copy of this file had other ids; pass --id-field, or for a new feed %s."
              .formatted(
                  describe(field), field.isEmpty() ? "--content-ids" : "leave out --same-feed"));
    }
  }

  static String describe(String field) {
    return field.isEmpty() ? "the rows' content" : Quote.of(field);
  }

  private static String likeliest(Collection<String> fields) {
    return Objects.requireNonNullElse(Ids.likeliest(fields), "");
  }
}
