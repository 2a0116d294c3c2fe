package io.evenkeel.rest.document;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.http.Errors;
import io.evenkeel.http.Json;
import io.evenkeel.query.script.ScriptException;
import io.evenkeel.query.script.UpdateScript;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Parallel;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Stamps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes that follow from listings which a search found in an index, and not in a later one of its
 * name. Every method blocks, and returns the results by id.
 */
public record Rewrites(
    Indexes indexes,
    DocumentClient documents,
    OpenIndex index,
    Permit permit,
    WriteOp.Arrival arrival,
    MemoryBudget.Claim memory) {
  private static final Logger LOG = LoggerFactory.getLogger(Rewrites.class);

  /** About the most memory that it holds for sources, unless the listings are huge. */
  public static final int HELD_BYTES = 8 << 20;

  /**
   * Any listing may be as large as a listing can be, so few are read until their sizes are known.
   */
  private static final int FIRST_READ = 8;

  private static final int MOST_BYTES_SIDE_BY_SIDE = 32 << 10;

  /** What became of one listing: an error, or else OpenSearch's word for what was done. */
  public record Result(@Nullable ApiException error, String done) {
    static final Result NOOP = new Result(null, "noop");

    public static Result of(ApiException error) {
      return new Result(error, "");
    }
  }

  /**
   * Each delete holds only for the version that was found, and only if its stored source matches
   * too. A hit is one server's word, whose search index may be damaged. One that does not match has
   * no result, and nor has one that was added since the request came. Any other that may have been
   * written or found unchanged since is a conflict: the client may have given up on the request,
   * and gone on. If that write may as well have been acknowledged first, it is a 503.
   *
   * @param starts the request's, by group: see {@link DocumentClient#settleAll}
   */
  public Map<String, Result> delete(
      List<Listing> found, Predicate<Listing> matches, Map<Integer, Stamps> starts) {
    return change(
        found,
        matches,
        starts,
        () -> writer(index),
        stored ->
            action(Action.Type.DELETE, stored, Condition.Untouched.since(stored), Action.NO_BODY));
  }

  /** Runs a script on each listing, by the rules of {@link #delete}. Its first error ends all. */
  public Map<String, Result> edit(
      List<Listing> found,
      Predicate<Listing> matches,
      Map<Integer, Stamps> starts,
      UpdateScript script) {
    var noops = new ArrayList<String>();
    Map<String, Result> results =
        change(
            found,
            matches,
            starts,
            () -> writer(index, starts),
            stored -> {
              Action action = edited(stored, script);
              if (action == null) {
                noops.add(stored.id());
              }
              return action;
            });
    noops.forEach(id -> results.put(id, Result.NOOP));
    return results;
  }

  private @Nullable Action edited(Listing stored, UpdateScript script) {
    var context =
        new UpdateScript.Context(index.name(), stored.id(), stored.version(), indexes.nowMillis());
    Condition untouched = Condition.Untouched.since(stored);
    byte[] source = requireNonNull(stored.source());
    return Budget.run(
            Budget.For.LISTING,
            () -> {
              Budget.current().holdTree(source.length);
              var made = ScriptedEdit.of(script, context, Json.parseObject(source));
              if (made.writes()) {
                return Optional.of(action(Action.Type.INDEX, stored, untouched, made.source()));
              } else if (made.deletes()) {
                return Optional.of(action(Action.Type.DELETE, stored, untouched, Action.NO_BODY));
              } else if (!made.edit().op().equals("noop")) {
                throw new ScriptException("[ctx.op] must be [noop], [index] or [delete]");
              }
              return Optional.<Action>empty();
            })
        .orElse(null);
  }

  private Map<String, Result> change(
      List<Listing> found,
      Predicate<Listing> matches,
      Map<Integer, Stamps> starts,
      Supplier<Writer> writers,
      Function<Listing, @Nullable Action> change) {
    Set<String> matching = ConcurrentHashMap.newKeySet();
    return withSources(
        found,
        writers,
        read -> matchSideBySide(read, matches, matching),
        (hit, stored) -> {
          if (stored == null) {
            throw conflict(hit, Versions.DELETED);
          }
          Stamps start = startFor(hit.id(), starts);
          if (Versions.isAddedSince(start, stored)) {
            return null;
          }
          boolean touched = Versions.isTouchedSince(start, stored);
          if (touched && Versions.mayPrecede(start, stored.stamps())) {
            throw ApiException.unanswered(
                "[%s] was kept: the request was held up for too long to tell whether it came before the last write. Send it again"
                    .formatted(hit.id()));
          }
          if (touched || stored.seqNo() != hit.seqNo()) {
            throw conflict(hit, Versions.WRITTEN_LATER);
          }
          if (!matching.remove(stored.id()) && !matches.test(stored)) {
            LOG.warn(
                "A write by query spared a hit that does not match: the search index of [{}] may be damaged on server {}",
                index.name(),
                stored.owner().server());
            return null;
          }
          return change.apply(stored);
        });
  }

  /**
   * Notes those that match, on the idle cores. It leaves the others to be tested in their turn, as
   * it does any that is large, has a newer mapping or fails.
   */
  private void matchSideBySide(
      Stream<ReadResult> read, Predicate<Listing> matches, Set<String> matching) {
    try {
      Parallel.forEach(
          read.toList(),
          each -> {
            if (each instanceof ReadResult.Found(Listing stored)
                && stored.bytes() <= MOST_BYTES_SIDE_BY_SIDE
                && stored.mappingVersion() <= index.info().mappingVersion()
                && matches.test(stored)) {
              matching.add(stored.id());
            }
          });
    } catch (IOException | RuntimeException e) {
      LOG.debug("A listing is left to be matched in its turn", e);
    }
  }

  /** Writes each listing again as it is, if it is still the version that was found. */
  public Map<String, Result> index(List<Listing> found) {
    return withSources(
        found,
        () -> writer(index),
        _ -> {},
        (hit, stored) -> {
          if (stored == null) {
            throw conflict(hit, Versions.DELETED);
          }
          var unchanged = new Condition.IfSeqNo(hit.seqNo(), hit.term());
          return action(
              Action.Type.INDEX, hit, unchanged, Bytes.of(requireNonNull(stored.source())));
        });
  }

  /**
   * Copies each listing as it is now. One that is deleted or no longer matches has no result. What
   * a later request has left in the target is kept: that is a noop if it is known to replace the
   * whole copy, and otherwise a conflict.
   */
  public Map<String, Result> copy(
      List<Listing> found,
      Predicate<Listing> matches,
      Map<Integer, Stamps> starts,
      Destination destination,
      OpenIndex target) {
    return withSources(
        found,
        () -> writer(target, starts),
        _ -> {},
        (hit, stored) ->
            (stored == null || (stored.seqNo() != hit.seqNo() && !matches.test(stored)))
                ? null
                : destination.copyOf(stored, requireNonNull(stored.source())));
  }

  /** The index for a reindex whose destination was missing when it came. */
  public OpenIndex findOrCreate(String name) {
    OpenIndex target = indexes.findOrCreate(name, arrival.request(), permit);
    new FormerIndexes(indexes, documents, permit, WriteOp.Arrival.of(arrival.request(), true))
        .requireNoLaterDelete(name);
    return target;
  }

  private Stamps startFor(String id, Map<Integer, Stamps> starts) {
    return indexes.groupsThatHeld(id).stream()
        .map(starts::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  private Writer writer(OpenIndex target) {
    return new Writer(indexes, documents, target, permit, arrival, memory);
  }

  private Writer writer(OpenIndex target, Map<Integer, Stamps> starts) {
    return writer(target).startedAt(id -> startFor(id, starts));
  }

  private interface Rewrite {
    @Nullable Action of(Listing hit, @Nullable Listing stored);
  }

  /** It reads the sources a part at a time, so that they are never all in memory. */
  private Map<String, Result> withSources(
      List<Listing> found,
      Supplier<Writer> writers,
      Consumer<Stream<ReadResult>> ahead,
      Rewrite rewrite) {
    var results = new HashMap<String, Result>();
    var actions = new ArrayList<Action>();
    long heldBytes = 0;
    int largestBytes = 1;
    boolean stalled = false;
    for (int from = 0, count = FIRST_READ; from < found.size(); ) {
      List<Listing> part = found.subList(from, Math.min(found.size(), from + count));
      // After one read has timed out, waiting as long for each of the rest would take minutes.
      CompletableFuture<List<ReadResult>> stored =
          stalled
              ? completedFuture(Collections.nCopies(part.size(), ReadResult.UNCONFIRMED))
              : documents.read(
                  index.id(), part.stream().map(Listing::id).toList(), ReadEndpoints.TIMEOUT);
      List<ReadResult> read = stored.exceptionally(_ -> List.of()).join();
      if (read.isEmpty() && part.size() > FIRST_READ) {
        count = FIRST_READ; // They were too large together.
        continue;
      }
      stalled = read.contains(ReadResult.UNCONFIRMED);
      UnaryOperator<ReadResult> shown = ReadEndpoints.shownIn(indexes, index);
      ahead.accept(read.stream().map(shown));
      for (int i = 0; i < part.size(); i++) {
        try {
          Listing listing = current(part.get(i).id(), shown.apply(stored.join().get(i)));
          largestBytes = Math.max(largestBytes, listing == null ? 0 : (int) listing.bytes());
          Action action = rewrite.of(part.get(i), listing);
          if (action != null) {
            actions.add(action);
            heldBytes += action.body().length();
          }
        } catch (ScriptException e) {
          results.put(part.get(i).id(), Result.of(e));
          return results;
        } catch (RuntimeException e) {
          results.put(part.get(i).id(), Result.of(Errors.explain(e)));
        }
        // A script can make far more than was read, so this cannot wait for the part's end.
        if (heldBytes >= HELD_BYTES / 2 || from + i + 1 == found.size()) {
          results.putAll(apply(writers.get(), actions));
          actions.clear();
          heldBytes = 0;
        }
      }
      from += part.size();
      count = Math.max(FIRST_READ, Math.min(HELD_BYTES / 2 / largestBytes, 8 * part.size()));
    }
    return results;
  }

  private @Nullable Listing current(String id, ReadResult stored) {
    if (!(stored instanceof ReadResult.Found)) {
      indexes.reopen(index); // If the whole index is gone, that is the error to give.
    }
    return ReadEndpoints.listing(stored, id);
  }

  private static Map<String, Result> apply(Writer writer, List<Action> actions) {
    List<ActionResult> outcomes = writer.apply(actions, null);
    var results = new HashMap<String, Result>();
    for (int i = 0; i < actions.size(); i++) {
      ActionResult outcome = outcomes.get(i);
      String id = actions.get(i).id();
      results.put(
          id,
          switch (outcome) {
            case ActionResult.Failed failed -> Result.of(failed.error());
            case ActionResult.Done done -> new Result(null, done.result());
          });
    }
    return results;
  }

  private static ApiException conflict(Listing hit, String why) {
    return ApiException.conflict("[" + hit.id() + "]: version conflict, " + why);
  }

  private Action action(Action.Type type, Listing hit, Condition condition, Bytes body) {
    return new Action(type, index.name(), hit.id(), condition, body, 0);
  }
}
