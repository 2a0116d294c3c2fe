package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Admin;
import io.evenkeel.tools.verify.history.Event.Awaited;
import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Census;
import io.evenkeel.tools.verify.history.Event.Count;
import io.evenkeel.tools.verify.history.Event.Coverage;
import io.evenkeel.tools.verify.history.Event.Drop;
import io.evenkeel.tools.verify.history.Event.End;
import io.evenkeel.tools.verify.history.Event.Export;
import io.evenkeel.tools.verify.history.Event.Fault;
import io.evenkeel.tools.verify.history.Event.Get;
import io.evenkeel.tools.verify.history.Event.Header;
import io.evenkeel.tools.verify.history.Event.Health;
import io.evenkeel.tools.verify.history.Event.Level;
import io.evenkeel.tools.verify.history.Event.Query;
import io.evenkeel.tools.verify.history.Event.Refresh;
import io.evenkeel.tools.verify.history.Event.Search;
import io.evenkeel.tools.verify.history.Event.Survey;
import io.evenkeel.tools.verify.history.Event.Sweep;
import io.evenkeel.tools.verify.history.Event.Write;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks one history against every promise. */
public final class Checker {
  private static final Set<Integer> FAILURES = Set.of(Event.NO_REPLY, Event.NOT_SENT, 429, 503);

  private record Answer(long total, List<Integer> hits, Map<String, Long> facet) {}

  private final Findings findings;
  private final ReadCheck reads;
  private final TotalsCheck totals;
  private final BalanceCheck balance;
  private final NameCheck names;
  private final Map<AnchorQuestion, Answer> rightAnswers = new HashMap<>();
  private final Set<String> requestsInDoubt = new HashSet<>();

  private Checker(Findings findings) {
    this.findings = findings;
    reads = new ReadCheck(findings);
    totals = new TotalsCheck(reads, findings);
    balance = new BalanceCheck(findings);
    names = new NameCheck(findings);
  }

  public static void check(List<Event> history, Findings findings) {
    var checker = new Checker(findings);
    for (Event event : history) {
      if (event instanceof Write write) {
        checker.reads.add(write);
      } else if (event instanceof Refresh refresh) {
        checker.reads.add(refresh);
      } else if (event instanceof Sweep sweep) {
        SweepCheck.check(sweep, checker.reads, findings);
      } else if (event instanceof Drop drop) {
        SweepCheck.add(drop, checker.reads);
      } else if (event instanceof Survey survey) {
        checker.names.add(survey);
      }
    }
    history.stream().sorted(Comparator.comparingLong(Checker::end)).forEach(checker::check);
    var superseding = new SupersedeCheck(history);
    for (Life life : checker.reads.lives()) {
      WriteCheck.check(life, findings.about(life.block));
      superseding.check(life.writes(), findings.about(life.block));
    }
    for (RaceCheck race : checker.reads.races()) {
      race.checkWrites();
      superseding.check(race.writes(), findings);
    }
  }

  private static long end(Event event) {
    return switch (event) {
      case Get get -> get.call().end();
      case Query query -> query.call().end();
      case Write _,
          Sweep _,
          Drop _,
          Admin _,
          Survey _,
          Refresh _,
          Export _,
          Awaited _,
          Header _,
          Health _,
          Level _,
          Fault _,
          End _ ->
          0;
    };
  }

  private void check(Event event) {
    switch (event) {
      case Write write -> {
        if (!write.acknowledged() && !write.superseded() && !write.conflicted()) {
          checkFailure(write.call(), write);
        }
      }
      case Get get -> {
        checkStatus(get.call(), get);
        reads.check(get);
      }
      case Sweep sweep -> {
        if (sweep.call().status() != 409) {
          checkStatus(sweep.call(), sweep);
        }
      }
      case Drop drop -> {
        if (!drop.decided()) {
          checkFailure(drop.call(), drop);
        }
      }
      case Admin admin -> checkAdmin(admin);
      case Refresh refresh -> checkStatus(refresh.call(), refresh);
      case Export export -> {
        boolean whole = export.missing().isEmpty() && export.repeated().isEmpty();
        findings.check(Promise.EXPORTED, whole, export.call().end(), export::toString);
      }
      case Health health -> balance.check(health);
      case Query query when query.call().status() != 200 -> checkFailure(query.call(), query);
      case Search search -> {
        checkCoverage(search);
        reads.check(search);
        totals.check(search);
      }
      case Count count -> {
        checkCoverage(count);
        totals.check(count);
      }
      case Census census -> {
        checkCoverage(census);
        checkCensus(census);
      }
      case Awaited(long time, Promise promise, boolean came, String what) ->
          findings.check(promise, came, time, () -> what);
      case Header _, Level _, Survey _, Fault _, End _ -> {}
    }
  }

  /** Only an earlier try of the same request can explain a 404. */
  private void checkAdmin(Admin admin) {
    int status = admin.call().status();
    boolean explained = status != 404 || requestsInDoubt.contains(admin.request());
    findings.check(Promise.FOUND, explained, admin.call().end(), admin::toString);
    if (admin.inDoubt()) {
      requestsInDoubt.add(admin.request());
    }
    if (status / 100 != 2 && status / 100 != 4) {
      checkFailure(admin.call(), admin);
    }
  }

  private void checkStatus(Call call, Event event) {
    if (call.status() != 200) {
      checkFailure(call, event);
    }
  }

  private void checkFailure(Call call, Event event) {
    // Clients resend a 504 unasked, which only a request that changes nothing can bear.
    boolean changes =
        event instanceof Write
            || event instanceof Sweep
            || event instanceof Drop
            || event instanceof Admin;
    boolean clear =
        FAILURES.contains(call.status()) || call.status() == (changes ? Event.UNKNOWN : 504);
    findings.check(Promise.CLEAR_ERRORS, clear, call.end(), event::toString);
  }

  private void checkCoverage(Query query) {
    Coverage coverage = query.coverage();
    boolean honest = coverage.exact() == coverage.missing().isEmpty();
    findings.check(Promise.EXACTLY_ONCE, honest, query.call().end(), query::toString);
    names.check(query);
  }

  private void checkCensus(Census census) {
    Answer right =
        rightAnswers.computeIfAbsent(
            census.question(), asked -> new Answer(asked.total(), asked.hits(), asked.facet()));
    var given = new Answer(census.coverage().total(), census.hits(), census.facet());
    findings.check(
        Promise.EXACTLY_ONCE,
        census.complete()
            ? given.equals(right)
            : !census.strict() && isPartOf(given, right, census.question()),
        census.call().end(),
        () -> "the total should be %d in %s".formatted(right.total(), census));
  }

  private static boolean isPartOf(Answer part, Answer whole, AnchorQuestion question) {
    return part.total() <= whole.total()
        && part.hits().stream().allMatch(question::mayShow)
        && Set.copyOf(part.hits()).size() == part.hits().size()
        && part.facet().entrySet().stream()
            .allMatch(count -> count.getValue() <= whole.facet().getOrDefault(count.getKey(), 0L));
  }
}
