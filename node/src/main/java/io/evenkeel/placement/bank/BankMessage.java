package io.evenkeel.placement.bank;

import io.evenkeel.placement.steering.News;
import io.evenkeel.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the nodes of the bank's tree say to each other. Tellers are at level 0. */
public sealed interface BankMessage extends Message {
  /** A message with more words than this must not queue ahead of searches. */
  int FEW_WORDS = 8_000;

  /** The level of the node that it is for. */
  int level();

  /**
   * Names one tree. Terms are in one order for all servers, which fences off a replaced root: a
   * server that has joined a term ignores all earlier ones.
   *
   * @param mapVersion that of the map by which its opener was the root
   */
  record Term(long mapVersion, long number) {
    boolean isAfter(Term other) {
      return mapVersion != other.mapVersion ? mapVersion > other.mapVersion : number > other.number;
    }
  }

  /**
   * Gives a node its place in a term. It is repeated until the node answers.
   *
   * @param seat its number among its parent's children
   * @param servers those that it answers for
   * @param shunned the servers that should host no branch
   * @param dropped the words that leave the list, ascending
   */
  record Open(
      Term term,
      int level,
      int parent,
      int seat,
      int[] servers,
      List<Integer> shunned,
      long[] dropped)
      implements BankMessage {
    @Override
    public boolean bulky() {
      return dropped.length > FEW_WORDS;
    }
  }

  /**
   * Some rows of the sender's book, and the same number of values for each.
   *
   * @param steps each row's number, less that of the one before
   */
  record Rows(int[] steps, int[] values) {
    static final Rows NONE = new Rows(new int[0], new int[0]);
  }

  /**
   * What goes up.
   *
   * @param figures see {@link Figures}
   * @param urgent whether it should be passed on without delay
   */
  record Statement(
      Term term,
      int level,
      int seat,
      Link.Stamp stamp,
      Summary summary,
      Rows figures,
      News news,
      boolean urgent)
      implements BankMessage {
    @Override
    public boolean bulky() {
      return figures.steps.length > FEW_WORDS;
    }
  }

  /**
   * What comes down.
   *
   * @param orders null if they have not changed
   * @param terms see {@link Terms}
   * @param granted all the credit that the receiver has been given in this term
   */
  record Bulletin(
      Term term,
      int level,
      Link.Stamp stamp,
      Outlook outlook,
      @Nullable Orders orders,
      Rows terms,
      Rows granted)
      implements BankMessage {
    @Override
    public boolean bulky() {
      return terms.steps.length > FEW_WORDS;
    }
  }
}
