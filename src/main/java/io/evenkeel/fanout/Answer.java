package io.evenkeel.fanout;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one plan over some owners.
 *
 * @param missing the owners of which some share is left out, in order
 * @param problem why the plan could not be run, in which case the rest means nothing
 */
public record Answer(Partial partial, List<Integer> missing, @Nullable Problem problem) {
  /** An {@link ApiException} on the wire. */
  public record Problem(int status, String type, String reason) {
    public ApiException toException() {
      return new ApiException(status, type, reason);
    }
  }

  static Answer of(Partial partial) {
    return new Answer(partial, List.of(), null);
  }

  static Answer failed(ApiException failure) {
    return new Answer(
        Partial.EMPTY, List.of(), new Problem(failure.status(), failure.type(), failure.reason()));
  }

  /** Merges answers that share no listing, and adds the owners that gave none. */
  public static Answer merge(Plan plan, List<Answer> answers, List<Integer> unanswered) {
    List<Partial> partials = new ArrayList<>(answers.size());
    var missing = new TreeSet<>(unanswered);
    for (Answer answer : answers) {
      if (answer.problem != null) {
        return answer;
      }
      if (!answer.partial.isEmpty()) {
        partials.add(answer.partial);
      }
      missing.addAll(answer.missing);
    }
    try {
      return new Answer(Partial.merge(plan, partials), List.copyOf(missing), null);
    } catch (ApiException overLimit) {
      return failed(overLimit);
    }
  }
}
