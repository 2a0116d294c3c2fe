package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the types that an index's fields had when a feed was loaded before. No index records them,
 * but its ids from content depend on them. So a sample of the rows is respelled under other types,
 * and the index is asked for the ids that those give.
 */
final class FormerTypes {
  /** About how many ids are tried, over all the rows of the sample. */
  private static final int MOST_TRIALS = 32_768;

  /** Each costs a read for every row of the file. */
  private static final int MOST_MIXTURES = 16;

  /** Another way to respell one field. */
  record Change(String path, Converter.Field field) {}

  private FormerTypes() {}

  /** The converters, other than the present one, that may have made ids of the feed's rows. */
  static List<Converter> find(
      TargetIndex target, Converter present, List<Change> possible, FileSurvey survey, Ids ids) {
    List<FileRow.Listing> sample =
        sample(survey, possible, RowSample.SIZE).stream()
            .filter(row -> ids.stated(row) == null)
            .toList();
    var trials = new LinkedHashMap<String, List<Change>>();
    for (FileRow.Listing row : sample) {
      String now = FormerIds.under(present, row);
      List<Change> felt =
          possible.stream()
              .filter(one -> !Objects.equals(now, FormerIds.under(present.with(List.of(one)), row)))
              .toList();
      for (List<Change> changes : mixtures(felt, MOST_TRIALS / sample.size())) {
        String id = FormerIds.under(present.with(changes), row);
        if (id != null) {
          trials.putIfAbsent(id, changes);
        }
      }
    }
    Map<String, Stored> stored = target.read(List.copyOf(trials.keySet()), false);
    trials.keySet().removeIf(id -> !requireNonNull(stored.get(id)).found());
    // A row outside the sample may have other fields, or date from between two of the changes.
    List<Change> proven = trials.values().stream().flatMap(List::stream).distinct().toList();
    return Stream.concat(trials.values().stream(), mixtures(proven, MOST_MIXTURES).stream())
        .map(present::with)
        .distinct()
        .toList();
  }

  /** Rows that have the fields in question; fewer of each if there are many. */
  private static List<FileRow.Listing> sample(FileSurvey survey, List<Change> possible, int size) {
    List<FileRow.Listing> rows =
        possible.stream()
            .flatMap(change -> requireNonNull(survey.fields().get(change.path())).sample(size))
            .filter(row -> row.stored() == null)
            .distinct()
            .toList();
    boolean tooMany = (long) rows.size() * possible.size() > MOST_TRIALS;
    return tooMany && size > 1 ? sample(survey, possible, size / 2) : rows;
  }

  /**
   * Each change alone, all that gave a type, all that took one away, and the smallest other sets.
   */
  private static Set<List<Change>> mixtures(List<Change> changes, int most) {
    var sets = new ArrayList<>(changes.stream().map(List::of).toList());
    for (int i = 0; i < sets.size() && sets.size() < most; i++) {
      List<Change> set = sets.get(i);
      for (Change added : changes.subList(changes.indexOf(set.getLast()) + 1, changes.size())) {
        sets.add(Stream.concat(set.stream(), Stream.of(added)).toList());
      }
    }
    sets.add(changes.stream().filter(change -> change.field().type().isEmpty()).toList());
    sets.add(changes.stream().filter(change -> !change.field().type().isEmpty()).toList());
    sets.removeIf(List::isEmpty);
    return new LinkedHashSet<>(sets);
  }
}
