package io.evenkeel.tools.bench.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Search;
import io.evenkeel.tools.corpus.Write;
import io.evenkeel.tools.corpus.Writes;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Checks every answer quickly, and a sample of them exactly. */
public final class Oracle {
  /** It goes by the counts as loaded, which a run's writes soon change in a smaller corpus. */
  private static final long FEWEST_FOR_STEADY_COUNTS = 100_000;

  private final Corpus corpus;
  private final boolean countsByShard;
  private final Writes writes;
  private final WriteTimes ledger;
  private @Nullable ExpectedOrder ranking;

  public Oracle(Corpus corpus, WriteTimes ledger) {
    this(corpus, ledger, false);
  }

  /** An engine that counts words by shard is allowed more in the weights of rare ones. */
  public Oracle(Corpus corpus, WriteTimes ledger, boolean countsByShard) {
    this.countsByShard = countsByShard;
    this.corpus = corpus;
    this.writes = new Writes(corpus);
    this.ledger = ledger;
  }

  /**
   * Checks what the hits alone can show: the answer is complete, and its hits are distinct, in
   * order, current, and match the search. This holds even if others write from the same stream.
   */
  public Verdict checkQuickly(TimedReply answer) {
    if (!TimedReply.isComplete(answer.body())) {
      return new Verdict(Outcome.PARTIAL, "incomplete: " + answer.body().path("_shards"));
    }
    var ids = new HashSet<String>();
    double previousKey = Double.POSITIVE_INFINITY;
    for (JsonNode hit : answer.hits()) {
      String id = hit.path("_id").asText();
      Advert job = identify(hit);
      if (job == null) {
        return Verdict.wrong("nobody wrote this hit: " + hit);
      }
      double key = shownKey(answer.search(), job, hit);
      if (!ids.add(id) || !(key <= previousKey)) {
        return Verdict.wrong(id + " is repeated or out of order");
      }
      previousKey = key;
      Verdict verdict = checkHit(answer, job);
      if (!verdict.correct()) {
        return verdict;
      }
    }
    return ids.size() <= answer.search().size() ? Verdict.CORRECT : Verdict.wrong("too many hits");
  }

  /**
   * Checks totals, facets and which hits were chosen, by reading the whole corpus once on all
   * cores. The answers must have passed the quick check, and the ledger must hold every write.
   */
  public List<Verdict> checkExactly(List<TimedReply> answers) {
    if (answers.isEmpty()) {
      return List.of();
    }
    ExpectedOrder keys = ranking();
    return LongStream.range(0, ledger.limit())
        .parallel()
        .collect(
            () -> new BatchMatcher(corpus, ledger, keys, answers),
            BatchMatcher::add,
            BatchMatcher::addAll)
        .verdicts(this::identify);
  }

  private Verdict checkHit(TimedReply answer, Advert job) {
    long settled = ledger.settledRevision(job.number(), answer);
    if (job.revision() < settled) {
      return new Verdict(
          Outcome.STALE,
          "%s is at revision %d over 2 s after write %d was acknowledged"
              .formatted(job.id(), job.revision(), settled));
    }
    var candidate = new Candidate(job);
    return candidate.mayMatch(answer.search()) && candidate.followsCursor(answer.search())
        ? Verdict.CORRECT
        : Verdict.wrong(job.id() + " does not match at revision " + job.revision());
  }

  /** The listing that a hit shows, or null if no write gave that id that content. */
  private @Nullable Advert identify(JsonNode hit) {
    JsonNode source = hit.path("_source");
    long revision = source.path("revision").asLong(-1);
    long number;
    try {
      number = Advert.number(hit.path("_id").asText());
    } catch (NumberFormatException foreign) {
      return null;
    }
    if (!wasWritten(number, revision)) {
      return null;
    }
    Advert job = corpus.job(number, revision);
    boolean same =
        source.path("title").asText().equalsIgnoreCase(job.spelling().text(job.title()))
            && source.path("salary").asInt() == job.salary();
    return same ? job : null;
  }

  private boolean wasWritten(long number, long revision) {
    if (revision <= 0) {
      return revision == 0 && number >= 0 && (number < corpus.size() || Corpus.isNearCopy(number));
    }
    Write write = writes.write(revision);
    return write.number() == number && write.kind() != Write.Kind.DELETE;
  }

  private static double shownKey(Search search, Advert job, JsonNode hit) {
    return switch (search.order()) {
      case RELEVANCE -> hit.path("_score").asDouble(Double.NaN);
      case NEWEST -> (double) job.postedMillis();
      case SALARY -> job.salary();
    };
  }

  private synchronized ExpectedOrder ranking() {
    if (ranking == null) {
      ranking = ExpectedOrder.of(corpus, countsByShard || corpus.size() < FEWEST_FOR_STEADY_COUNTS);
    }
    return ranking;
  }
}
