package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.report.Questions.Count;
import io.evenkeel.placement.report.Questions.CountEach;
import io.evenkeel.placement.report.Questions.Counted;
import io.evenkeel.placement.report.Questions.CountsBy;
import io.evenkeel.placement.report.Questions.Describe;
import io.evenkeel.placement.report.Questions.Description;
import io.evenkeel.placement.report.Questions.LevelWithout;
import io.evenkeel.placement.report.Questions.Name;
import io.evenkeel.placement.report.Questions.NameUnlevelable;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.placement.steward.Steward;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.WordKeys;
import io.evenkeel.tree.Gathered;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds balance reports from counts gathered through the tree at the time of asking. */
public final class TreeBalanceClient implements BalanceClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_HEAT_WORDS = 100;
  private static final Duration ASKED_AGAIN = Duration.ofMillis(200);
  private static final Duration LONGEST_LEVELLING = Duration.ofMinutes(10);

  /**
   * Words as counted just now, and which of them are tracked, worst first.
   *
   * @param words the steered ones, and any others that may be over their limits
   */
  private record Survey(
      Description about, long[] words, Counted counted, int[] tracked, List<Integer> missing) {
    Survey trackedIn(IntPredicate wordSpaces) {
      int[] some =
          Arrays.stream(tracked).filter(i -> wordSpaces.test(WordKeys.spaceOf(words[i]))).toArray();
      return new Survey(about, words, counted, some, missing);
    }

    boolean isNearItsBest(int position) {
      return counted.tally().max()[position]
          <= about.excusedCaps().getOrDefault(words[position], 0);
    }

    long[] worstWords(int limit) {
      return Arrays.stream(tracked).limit(limit).mapToLong(i -> words[i]).toArray();
    }
  }

  private final Tree tree;
  private final MapSource maps;

  public TreeBalanceClient(Tree tree, MapSource maps) {
    this.tree = tree;
    this.maps = maps;
  }

  @Override
  public CompletableFuture<Balance> balance(int size) {
    return survey()
        .thenCompose(
            survey -> names(survey.worstWords(size)).thenApply(names -> balance(survey, names)));
  }

  private Balance balance(Survey survey, List<String> names) {
    WordTally tally = survey.counted().tally();
    var words = new ArrayList<Balance.Word>();
    for (int rank = 0; rank < names.size(); rank++) {
      int i = survey.tracked()[rank];
      words.add(
          new Balance.Word(
              indexOf(survey.words()[i]),
              names.get(rank),
              tally.mean(i),
              tally.max()[i],
              nameOf(tally.busiest()[i]),
              survey.isNearItsBest(i)));
    }
    return new Balance(
        survey.tracked().length,
        survey.about().words().length - 1,
        survey.counted().moved(),
        survey.counted().waited(),
        words,
        survey.about().history(),
        namesOf(survey.missing()),
        namesOf(survey.counted().filling()));
  }

  @Override
  public CompletableFuture<WordBalance> word(long hash) {
    return survey()
        .thenCombine(
            tree.gather(new CountEach(new long[] {hash}), TIMEOUT),
            (survey, each) -> {
              boolean steered = Arrays.binarySearch(survey.about().words(), hash) >= 0;
              Map<String, Integer> counts = byName(answerOf(each));
              boolean tracked =
                  Arrays.stream(survey.tracked()).anyMatch(i -> survey.words()[i] == hash);
              return new WordBalance(tracked, steered, counts, namesOf(each.missing()));
            });
  }

  @Override
  public CompletableFuture<HeatMap> heatMap(int words, int maxRows) {
    return survey()
        .thenCompose(
            survey -> {
              long[] worst = survey.worstWords(Math.clamp(words, 0, MAX_HEAT_WORDS));
              return names(worst)
                  .thenCombine(
                      tree.gather(new CountEach(worst), TIMEOUT),
                      (names, each) ->
                          new HeatMap(names, rows(survey, answerOf(each).byId(), maxRows)));
            });
  }

  @Override
  public CompletableFuture<List<String>> unlevelable(Duration patience) {
    return tree.askRoot(new NameUnlevelable(), patience)
        .thenApply(
            root ->
                root.answer() == null
                    ? List.of()
                    : answerOf(root).byHash().values().stream().sorted().toList());
  }

  @Override
  public CompletableFuture<Map<String, Integer>> listings() {
    return tree.gather(new CountEach(SteeredWords.NONE.hashes()), Duration.ofSeconds(1))
        .thenApply(each -> each.answer() == null ? Map.of() : byName(answerOf(each)));
  }

  /**
   * Completes once the words are ready for the server's drain, or the permit has ended. It fails
   * with a 429 if that takes too long.
   */
  public CompletableFuture<Void> levelWithout(int server, Permit permit) {
    return levelWithout(server, permit, Platform.nanoTime() + LONGEST_LEVELLING.toNanos());
  }

  private CompletableFuture<Void> levelWithout(int server, Permit permit, long untilNanos) {
    return tree.askRoot(new LevelWithout(server), TIMEOUT)
        .thenCompose(
            root -> {
              if (Objects.requireNonNullElseGet(
                      root.answer(), () -> !Health.promisesBalance(maps.current()))
                  || permit.state() == Permit.State.ENDED) {
                return CompletableFuture.completedFuture(null);
              }
              if (Platform.nanoTime() - untilNanos >= 0) {
                throw ApiException.overloaded(
                    "the drain has not started, because some words would not yet be level without %s. Send it again to go on levelling them"
                        .formatted(nameOf(server)));
              }
              return Platform.after(ASKED_AGAIN)
                  .thenCompose(_ -> levelWithout(server, permit, untilNanos));
            });
  }

  private Map<String, Integer> byName(CountsBy ofOneWord) {
    var counts = new LinkedHashMap<String, Integer>();
    new TreeMap<>(ofOneWord.byId()).forEach((id, count) -> counts.put(nameOf(id), count[0]));
    return counts;
  }

  private List<HeatMap.Row> rows(Survey survey, Map<Integer, int[]> byServer, int maxRows) {
    List<Map.Entry<Integer, int[]>> all = List.copyOf(new TreeMap<>(byServer).entrySet());
    int perRow = Math.ceilDiv(all.size(), Math.max(1, maxRows));
    var rows = new ArrayList<HeatMap.Row>();
    for (int from = 0; from < all.size(); from += perRow) {
      var run = all.subList(from, Math.min(all.size(), from + perRow));
      String first = nameOf(run.getFirst().getKey());
      List<Double> ratios =
          IntStream.range(0, run.getFirst().getValue().length)
              .mapToObj(
                  column ->
                      run.stream().mapToInt(server -> server.getValue()[column]).max().orElse(0)
                          / survey.counted().tally().mean(survey.tracked()[column]))
              .toList();
      String label = run.size() == 1 ? first : first + " to " + nameOf(run.getLast().getKey());
      rows.add(new HeatMap.Row(label, ratios));
    }
    return rows;
  }

  /** Only the words that searches find are tracked. */
  private CompletableFuture<Survey> survey() {
    return surveyAll()
        .thenApply(
            all -> {
              List<Integer> unsearched =
                  CountedEdition.of(maps.current().indexes()).stream()
                      .filter(each -> !each.searched())
                      .map(CountedEdition::wordSpace)
                      .toList();
              return all.trackedIn(space -> !unsearched.contains(space));
            });
  }

  /**
   * Whether all running servers count that word space, and each of its words is level, or named and
   * near its best. It never fails.
   */
  public CompletableFuture<Boolean> isLevel(int wordSpace) {
    return surveyAll()
        .thenApply(all -> all.trackedIn(space -> space == wordSpace))
        .thenApply(
            survey ->
                survey.counted().spaces().contains(wordSpace)
                    && maps.current().servers().stream()
                        .noneMatch(each -> each.live() && survey.missing().contains(each.id()))
                    && Arrays.stream(survey.tracked())
                        .allMatch(
                            i ->
                                survey.counted().tally().ratio(i) <= Caps.LIMIT
                                    || survey.isNearItsBest(i)))
        .exceptionally(_ -> false);
  }

  private CompletableFuture<Survey> surveyAll() {
    return tree.gather(new Describe(), TIMEOUT)
        .thenApply(TreeBalanceClient::answerOf)
        .thenCompose(about -> survey(about, withPinned(new SteeredWords(about.words())), List.of()))
        .thenCompose(this::withOverlooked);
  }

  /** A word is tracked from its pin on, which is before the bank lists it. */
  private SteeredWords withPinned(SteeredWords listed) {
    long[] unlisted =
        Steward.pinnedIn(maps.current()).stream()
            .mapToLong(word -> word)
            .filter(word -> listed.slotOf(word) < 0)
            .toArray();
    return listed.revised(unlisted, new long[0]);
  }

  /** The list trails the counts a little, and for longer while a server is late. */
  private CompletableFuture<Survey> withOverlooked(Survey first) {
    long[] more = first.counted().overlooked().stream().mapToLong(Long::longValue).toArray();
    return more.length == 0
        ? CompletableFuture.completedFuture(first)
        : survey(
            first.about(),
            new SteeredWords(first.words()).revised(more, new long[0]),
            first.missing());
  }

  /** Counts these words. {@code unheard} are the servers that had no say in which they are. */
  private CompletableFuture<Survey> survey(
      Description about, SteeredWords words, List<Integer> unheard) {
    var count = new Count(words.hashes(), maps.current().version(), List.of());
    return tree.gather(count, TIMEOUT)
        .thenApply(
            gathered -> {
              Counted counted = answerOf(gathered);
              int[] tracked =
                  Arrays.stream(counted.tracked(words.hashes(), Steward.pinnedIn(maps.current())))
                      .boxed()
                      .sorted(Comparator.comparingDouble(i -> -counted.tally().ratio(i)))
                      .mapToInt(Integer::intValue)
                      .toArray();
              // A retired server has no listings, so the counts are whole without it.
              List<Integer> retired = Health.retired(maps.current());
              List<Integer> missing =
                  Stream.concat(unheard.stream(), gathered.missing().stream())
                      .distinct()
                      .filter(server -> !retired.contains(server))
                      .toList();
              return new Survey(about, words.hashes(), counted, tracked, missing);
            });
  }

  private CompletableFuture<List<String>> names(long[] words) {
    return tree.gather(new Name(words), TIMEOUT)
        .thenApply(gathered -> Arrays.stream(words).mapToObj(answerOf(gathered)::of).toList());
  }

  /** Empty if the index has just been deleted. */
  private String indexOf(long word) {
    return maps.current().indexes().stream()
        .filter(index -> Schema.parse(index.definition()).wordSpace() == WordKeys.spaceOf(word))
        .map(IndexInfo::name)
        .findAny()
        .orElse("");
  }

  private List<String> namesOf(List<Integer> servers) {
    return servers.stream().sorted().map(this::nameOf).toList();
  }

  /** A server that has only just joined may not be in the map here yet. */
  private String nameOf(int server) {
    ClusterMap map = maps.current();
    List<ServerInfo> servers = map.servers();
    return server < servers.size() ? servers.get(server).name() : "#" + server;
  }

  private static <A> A answerOf(Gathered<A> gathered) {
    A answer = gathered.answer();
    if (answer == null) {
      throw new ApiException(503, "no_shard_available_action_exception", "no server answered");
    }
    return answer;
  }
}
