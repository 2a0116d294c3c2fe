package io.evenkeel.snapshot;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.blob.Blobs;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The writes that are shipped to a repository between snapshots. In each <em>round</em> every
 * group's leader stores a {@link Stretch} for each index, and then one file lists them all. A
 * round's writes are named by the time at which it began, and its list by its end, or by later
 * times that keep them in order.
 */
public record Log(Blobs blobs) {
  private static final String ROUNDS = "log/";
  private static final Pattern ROUND_FILE =
      Pattern.compile(ROUNDS + "\\d{13}\\.[0-9a-f]{24}\\.round");
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  /** If routers' clocks differ by more, a restore may find a gap and be refused. */
  static final long SKEW_MILLIS = Duration.ofMinutes(1).toMillis();

  /** Rounds are named at least this far apart, and the pieces of one a millisecond. */
  public static final long ROUND_GAP_MILLIS = 2;

  private static final String FORGOTTEN = "forgotten until ";

  /** What a part has in place of a definition that is known only from that time. */
  public static String forgotten(long untilMillis) {
    return FORGOTTEN + Instant.ofEpochMilli(untilMillis);
  }

  public static boolean isForgotten(String definition) {
    return definition.startsWith(FORGOTTEN);
  }

  /**
   * One index's part of a round, with its stretches in order of range. Its definition may be {@link
   * #forgotten}.
   */
  public record Part(IndexId index, String definition, List<Stretch> stretches) {
    public Part {
      HashRange.requireAll(Lists.map(stretches, Stretch::range));
    }

    public long throughMillis() {
      return stretches.stream().mapToLong(Stretch::throughMillis).min().orElseThrow();
    }

    /** Whether the index had been deleted, so that no write can follow. */
    public boolean isLast() {
      return stretches.stream().allMatch(Stretch::isLast);
    }

    public boolean hasWrites() {
      return stretches.stream().anyMatch(each -> !each.blocks().isEmpty());
    }

    /** The same writes, for moments up to that time only. */
    public Part until(long millis, String definitionThen) {
      return new Part(
          index,
          definitionThen,
          Lists.map(
              stretches,
              each ->
                  new Stretch(
                      each.range(),
                      each.from(),
                      each.to(),
                      Math.min(millis, each.throughMillis()),
                      each.blurredUntilMillis(),
                      each.name(),
                      each.blocks())));
    }

    /** What is left to say once an earlier round has listed the writes. */
    public Part withoutWrites() {
      return new Part(
          index,
          definition,
          Lists.map(
              stretches,
              each ->
                  new Stretch(
                      each.range(),
                      each.to(),
                      each.to(),
                      each.throughMillis(),
                      each.blurredUntilMillis(),
                      "",
                      List.of())));
    }

    long blurredUntilMillis() {
      return stretches.stream().mapToLong(Stretch::blurredUntilMillis).max().orElseThrow();
    }
  }

  /** What one round stored. */
  public record Round(List<Part> parts) {
    public Optional<Part> of(IndexId index) {
      return parts.stream().filter(part -> part.index.equals(index)).findAny();
    }

    public boolean isOf(ClusterMap cluster) {
      return parts.stream().anyMatch(part -> part.index.isOf(cluster));
    }

    /** The next sequence number of each range of each index. Only a write or a split changes it. */
    public Map<IndexId, List<Long>> reached() {
      return parts.stream()
          .collect(
              Collectors.toMap(
                  Part::index, part -> Lists.map(part.stretches, each -> each.to().nextSeqNo())));
    }

    /** Whether its end can be restored. That of a scan cannot, until another round follows. */
    public boolean endsExactly() {
      return parts.stream().allMatch(part -> part.blurredUntilMillis() <= part.throughMillis());
    }
  }

  static final ValueFormat<Round> ROUND = ValueFormat.of(Round.class);

  static String changesOf(long roundMillis) {
    return hourOf(roundMillis) + digits(roundMillis);
  }

  private static String hourOf(long millis) {
    return "changes/" + millis / HOUR_MILLIS + "/";
  }

  static String digits(long millis) {
    return String.format(Locale.ROOT, "%013d", millis);
  }

  /** When the round with that file ended. */
  public static long millisOf(String round) {
    return Long.parseLong(round.substring(ROUNDS.length(), round.indexOf('.')));
  }

  /** That of a round's file, or of one of the {@link GlobalLog}. */
  public static String uuidOf(String file) {
    return file.substring(file.indexOf('.') + 1, file.lastIndexOf('.'));
  }

  /** The rounds' files, the oldest first. */
  public List<String> rounds() {
    return blobs.list(ROUNDS).keySet().stream().filter(ROUND_FILE.asMatchPredicate()).toList();
  }

  /** Those of the rounds that may have writes which a snapshot begun at that time lacks. */
  public static List<String> since(long snapshotMillis, List<String> rounds) {
    long earlier =
        rounds.stream().takeWhile(round -> millisOf(round) < snapshotMillis - SKEW_MILLIS).count();
    return rounds.subList((int) Math.max(0, earlier - 1), rounds.size());
  }

  /**
   * The file of the last round that passes a test, of those {@link #since} that time. A rival's do
   * not count.
   */
  public Optional<String> newest(long snapshotMillis, Predicate<Round> test) {
    List<String> rounds = since(snapshotMillis, rounds());
    Branches branches = Branches.in(blobs);
    return rounds.reversed().stream()
        .filter(round -> !branches.isRivals(round) && test.test(read(round)))
        .findFirst();
  }

  public Round read(String round) {
    return ROUND.read(blobs, round);
  }

  public boolean isDamaged(String round) {
    try {
      var _ = read(round);
      return false;
    } catch (Damage _) {
      return true;
    }
  }

  /** Returns the round's file. */
  public String append(Branch branch, long roundMillis, Round round) {
    return append(branch.unique(), roundMillis, round);
  }

  /** The same, under a uuid of some branch. */
  public String append(String uuid, long roundMillis, Round round) {
    String file = ROUNDS + digits(roundMillis) + "." + uuid + ".round";
    ROUND.write(blobs, file, round);
    return file;
  }

  /**
   * Gives the sizes of the files of the oldest rounds, an hour's at a time, and their lists last.
   */
  void filesOf(List<String> oldest, Consumer<Map<String, Long>> reader) {
    if (!oldest.isEmpty()) {
      String end = changesOf(millisOf(oldest.getLast())) + Character.MAX_VALUE;
      oldest.stream()
          .flatMap(
              round -> Stream.of(hourOf(millisOf(round) - HOUR_MILLIS), hourOf(millisOf(round))))
          .distinct()
          .forEach(hour -> reader.accept(blobs.list(hour).headMap(end)));
      reader.accept(blobs.list(ROUNDS).headMap(oldest.getLast(), true));
    }
  }
}
