package io.evenkeel.fanout;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.ApiException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one plan over some owners.
 *
 * @param more whether unseen hits may follow the last one
 * @param missing the owners of which some share is left out, in order
 * @param problem why the plan could not be run, in which case the rest means nothing
 * @param redefinedBy a later map version in which some server knows the index to differ, or 0
 */
public record Answer(
    Partial partial,
    boolean more,
    List<Integer> missing,
    @Nullable Problem problem,
    long redefinedBy) {
  /** An {@link ApiException} on the wire. */
  public record Problem(int status, String type, String reason) {
    public ApiException toException() {
      return new ApiException(status, type, reason);
    }
  }

  static Answer of(Plan plan, Partial partial) {
    return new Answer(partial, isFull(plan, partial.hits()), List.of(), null, 0);
  }

  static Answer failed(ApiException failure) {
    return new Answer(
        Partial.EMPTY,
        false,
        List.of(),
        new Problem(failure.status(), failure.type(), failure.reason()),
        0);
  }

  Answer redefinedBy(long mapVersion) {
    return new Answer(partial, more, missing, problem, Math.max(redefinedBy, mapVersion));
  }

  /**
   * Merges answers that share no listing, and adds the owners that gave none. The hits end where
   * the first answer with more to come ends, since one of its unseen hits could be next.
   */
  public static Answer merge(Plan plan, List<Answer> answers, List<Integer> unanswered) {
    List<Partial> partials = new ArrayList<>(answers.size());
    var missing = new TreeSet<>(unanswered);
    Comparator<Hit> order = Hit.order(plan);
    Hit horizon = null;
    long redefinedBy = 0;
    for (Answer answer : answers) {
      if (answer.problem != null) {
        return answer;
      }
      if (!answer.partial.isEmpty()) {
        partials.add(answer.partial);
      }
      if (answer.more) {
        Hit last = answer.partial.hits().getLast();
        horizon = horizon == null || order.compare(last, horizon) < 0 ? last : horizon;
      }
      missing.addAll(answer.missing);
      redefinedBy = Math.max(redefinedBy, answer.redefinedBy);
    }
    try {
      Partial all = Partial.merge(plan, partials);
      int cut = horizon == null ? -1 : Collections.binarySearch(all.hits(), horizon, order);
      List<Hit> hits = cut < 0 ? all.hits() : all.hits().subList(0, cut + 1);
      return new Answer(
          new Partial(all.total(), hits, all.aggs()),
          cut >= 0 || isFull(plan, hits),
          List.copyOf(missing),
          null,
          redefinedBy);
    } catch (ApiException overLimit) {
      return failed(overLimit);
    }
  }

  private static boolean isFull(Plan plan, List<Hit> hits) {
    return !hits.isEmpty() && hits.size() == plan.topN();
  }
}
