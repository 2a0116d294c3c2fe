package io.evenkeel.query.lucene;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.Transition;
import org.jspecify.annotations.Nullable;

/**
 * Builds the automata of regular expressions with Lucene's operations, within one allowance of
 * work. Lucene limits only each determinizing by itself, and there counts states but not their
 * transitions. For one thread.
 */
final class RegexpBuilder {
  /** The most characters that a regular expression may have, with its repeats written out. */
  private static final int MAX_SIZE = 2000;

  /** Lucene's parser goes a dozen calls deeper at each. */
  private static final int MAX_BRACKETS = 100;

  /** In transitions that are read. */
  private static final long MAX_WORK = 400_000;

  // How many cheaper steps count as one read.
  private static final int PASSED_PER_READ = 64;
  private static final int PAIRED_PER_READ = 4;

  private long workLeft = MAX_WORK;

  /** Returns a deterministic automaton. Throws if the pattern is malformed, or past a limit. */
  Automaton build(String pattern, int syntaxFlags, int matchFlags) {
    if (pattern.chars().filter(c -> c == '(').count() > MAX_BRACKETS) {
      throw new IllegalArgumentException(
          "a regular expression is limited to " + MAX_BRACKETS + " brackets");
    }
    RegExp parsed =
        pattern.length() > MAX_SIZE ? null : new RegExp(pattern, syntaxFlags, matchFlags);
    if (parsed == null || size(parsed) > MAX_SIZE) {
      throw new IllegalArgumentException(
          "a regular expression is limited to "
              + MAX_SIZE
              + " characters, with its repeats written out");
    }
    var unmetered = new Automaton();
    unmetered.copy(determinize(build(parsed)));
    return unmetered;
  }

  private static double size(@Nullable RegExp part) {
    if (part == null) {
      return 0;
    }
    double first = size(part.exp1);
    double second = size(part.exp2);
    return switch (part.kind) {
      case REGEXP_REPEAT_MIN, REGEXP_REPEAT_MINMAX -> first * Math.max(part.min + 1.0, part.max);
      case REGEXP_INTERVAL -> 2.0 * Math.max(part.digits, Integer.toString(part.max).length());
      case REGEXP_INTERSECTION -> first * second;
      case REGEXP_STRING -> Math.max(1, part.s.length());
      default -> Math.max(1, first + second);
    };
  }

  private Automaton build(RegExp part) {
    return new Metered(
        switch (part.kind) {
          case REGEXP_UNION -> Operations.union(operands(part));
          case REGEXP_CONCATENATION -> Operations.concatenate(operands(part));
          case REGEXP_INTERSECTION -> intersect(build(part.exp1), build(part.exp2));
          case REGEXP_OPTIONAL -> Operations.optional(build(part.exp1));
          case REGEXP_REPEAT -> Operations.repeat(build(part.exp1));
          case REGEXP_REPEAT_MIN, REGEXP_REPEAT_MINMAX -> repeat(part);
          case REGEXP_COMPLEMENT, REGEXP_DEPRECATED_COMPLEMENT ->
              Operations.complement(determinize(build(part.exp1)), 0);
          default -> part.toAutomaton();
        });
  }

  /** Those of a run of one operator. */
  private List<Automaton> operands(RegExp run) {
    var all = new ArrayList<Automaton>();
    addOperands(run, run.kind, all);
    return all;
  }

  private void addOperands(RegExp part, RegExp.Kind operator, List<Automaton> all) {
    if (part.kind == operator) {
      addOperands(part.exp1, operator, all);
      addOperands(part.exp2, operator, all);
    } else {
      all.add(build(part));
    }
  }

  private Automaton repeat(RegExp part) {
    Automaton once = build(part.exp1);
    var copies = new ArrayList<>(Collections.nCopies(part.min, once));
    copies.add(
        new Metered(
            part.kind == RegExp.Kind.REGEXP_REPEAT_MIN
                ? Operations.repeat(once)
                : upTo(part.max - part.min, once)));
    return Operations.concatenate(copies);
  }

  /** For each end of each copy, Lucene passes over all the transitions that it has made so far. */
  private Automaton upTo(int most, Automaton once) {
    if (most == 0 || once.getNumStates() == 0) {
      return Automata.makeEmptyString();
    }
    long ends = once.getAcceptStates().cardinality();
    long made = most * (weight(once) + ends * once.getNumTransitions(0));
    charge(made);
    charge(made * most * ends / PASSED_PER_READ);
    return Operations.repeat(once, 0, most);
  }

  /** Lucene reads each once, and then pairs their transitions. */
  private Automaton intersect(Automaton one, Automaton other) {
    charge(weight(one) * weight(other) / PAIRED_PER_READ);
    return Operations.intersection(one, other);
  }

  private static Automaton determinize(Automaton automaton) {
    return Operations.determinize(automaton, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
  }

  private static long weight(Automaton automaton) {
    return (long) automaton.getNumStates() + automaton.getNumTransitions();
  }

  private void charge(long work) {
    workLeft -= work;
    if (workLeft < 0) {
      throw new IllegalArgumentException(
          "the search's regular expressions take too much work to build; use fewer optional parts, complements or intersections");
    }
  }

  /** A copy that charges for each transition that is read, and so stops an operation midway. */
  private final class Metered extends Automaton {
    Metered(Automaton original) {
      charge(weight(original));
      copy(original);
    }

    @Override
    public void getNextTransition(Transition transition) {
      charge(1);
      super.getNextTransition(transition);
    }
  }
}
