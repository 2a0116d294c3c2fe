package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The slots that match every clause. Each is asked only about what the cheaper ones left. */
final class AllOf extends Clause {
  private final Clause[] required;

  private AllOf(Clause[] required, float cost) {
    super(cost, 0);
    this.required = required;
  }

  static Clause of(Clause first, Clause second) {
    return of(List.of(first, second));
  }

  /** Its scores mean nothing. */
  static Clause of(List<Clause> clauses) {
    List<Clause> flat = new ArrayList<>();
    for (int i = 0; i < clauses.size(); i++) {
      clauses.get(i).addRequired(flat);
    }
    if (flat.size() <= 1) {
      return flat.isEmpty() ? ALL : flat.getFirst();
    }
    var required = new Clause[flat.size()];
    for (int i = 0; i < required.length; i++) {
      Clause clause = flat.get(i);
      if (clause.equals(NONE)) {
        return NONE;
      }
      int at = i;
      for (; at > 0 && required[at - 1].cost > clause.cost; at--) {
        required[at] = required[at - 1];
      }
      required[at] = clause;
    }
    float dearest = required[required.length - 1].cost;
    float cost = dearest < READS_SOME_VALUES ? required[0].cost : dearest;
    return new AllOf(required, cost);
  }

  @Override
  public void match(Slots in, Slots out) {
    required[0].match(in, out);
    for (int i = 1; i < required.length && !out.isEmpty(); i++) {
      required[i].match(out, out);
    }
  }

  @Override
  void addRequired(List<Clause> all) {
    Collections.addAll(all, required);
  }
}
