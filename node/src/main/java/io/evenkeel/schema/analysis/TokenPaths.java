package io.evenkeel.schema.analysis;

import static org.apache.lucene.analysis.TokenStreamToAutomaton.HOLE;
import static org.apache.lucene.analysis.TokenStreamToAutomaton.POS_SEP;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.TokenStreamToAutomaton;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Transition;

/**
 * Spells the first paths through a graph of tokens, as Lucene's {@code ConcatenateGraphFilter}
 * would and in its order. That filter first determinizes the whole graph. This does so only along
 * the paths that it spells, and charges the {@link Budget} as it goes.
 */
public final class TokenPaths {
  private static final long STEPS_PER_NEW_STATE = 64;
  private static final long STEPS_PER_STATE = 8;
  private static final long STATE_BYTES = 48;
  private static final long FORK_BYTES = 96;

  /** It is given back at the end, so only what few texts need counts against the budget. */
  private static final long FREE_BYTES = 512 << 10;

  /** The ways on from all the states that one beginning leads to. */
  private static final class Fork {
    /** Each is a byte above the 32 bits of a state, and they are in order. */
    private final LongArrayList edges = new LongArrayList();

    private int taken;
    private boolean ends;
  }

  private final Budget budget = Budget.current();
  private final boolean separated;
  private final Automaton graph;
  private final Transition edge = new Transition();

  /** By state, the number of the last fork that had it. */
  private final int[] seenBy;

  private int forks;
  private long heldBytes;
  private long paidBytes = FREE_BYTES;

  private TokenPaths(TokenStream tokens, boolean separated, boolean keepsGaps) throws IOException {
    this.separated = separated;
    var builder =
        new TokenStreamToAutomaton() {
          @Override
          protected BytesRef changeToken(BytesRef term) {
            budget.step(STEPS_PER_NEW_STATE * term.length);
            hold(STATE_BYTES * term.length);
            return separated ? escaped(term) : term;
          }
        };
    builder.setPreservePositionIncrements(keepsGaps);
    graph = builder.toAutomaton(tokens);
    seenBy = new int[graph.getNumStates()];
  }

  /** At most that many, each with or without a separator between its terms. */
  public static List<String> first(
      int most, TokenStream tokens, boolean separated, boolean keepsGaps) throws IOException {
    return new TokenPaths(tokens, separated, keepsGaps).spell(most);
  }

  private static BytesRef escaped(BytesRef term) {
    var escaped = new BytesRefBuilder();
    for (int at = term.offset; at < term.offset + term.length; at++) {
      escaped.append(term.bytes[at]);
      if (term.bytes[at] == POS_SEP) {
        escaped.append(term.bytes[at]);
      }
    }
    return escaped.get();
  }

  private List<String> spell(int most) {
    List<String> spellings = new ArrayList<>();
    var text = new BytesRefBuilder();
    var path = new ArrayDeque<Fork>();
    path.push(fork(IntArrayList.from(0)));
    while (!path.isEmpty() && spellings.size() < most) {
      Fork last = path.element();
      text.setLength(path.size() - 1);
      if (last.taken == last.edges.size()) {
        hold(-bytesOf(path.pop()));
        if (last.ends) {
          budget.step(text.length());
          spellings.add(text.get().utf8ToString());
        }
        continue;
      }
      long label = last.edges.get(last.taken) >>> Integer.SIZE;
      var states = new IntArrayList();
      while (last.taken < last.edges.size()
          && last.edges.get(last.taken) >>> Integer.SIZE == label) {
        states.add((int) last.edges.get(last.taken++));
      }
      text.append((byte) label);
      path.push(fork(states));
    }
    return spellings;
  }

  /** It takes the list over, and adds the states that are reached without a byte. */
  private Fork fork(IntArrayList states) {
    var fork = new Fork();
    forks++;
    for (int i = 0; i < states.size(); i++) {
      int state = states.get(i);
      if (seenBy[state] == forks) {
        continue;
      }
      seenBy[state] = forks;
      fork.ends |= graph.isAccept(state);
      for (int left = graph.initTransition(state, edge); left > 0; left--) {
        graph.getNextTransition(edge);
        for (int label = edge.min; label <= edge.max; label++) {
          if (label == HOLE || (label == POS_SEP && !separated)) {
            states.add(edge.dest);
          } else {
            fork.edges.add((long) label << Integer.SIZE | edge.dest);
          }
        }
      }
    }
    budget.step(STEPS_PER_STATE * (states.size() + fork.edges.size()));
    hold(bytesOf(fork));
    Arrays.sort(fork.edges.buffer, 0, fork.edges.size());
    return fork;
  }

  private static long bytesOf(Fork fork) {
    return FORK_BYTES + (long) Long.BYTES * fork.edges.size();
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    if (heldBytes > paidBytes) {
      budget.make(heldBytes - paidBytes);
      paidBytes = heldBytes;
    }
  }
}
