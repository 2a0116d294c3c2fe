package io.evenkeel.fanout;

import io.evenkeel.query.result.AnswerMerger;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PeerGlossary;
import io.evenkeel.runtime.Address;
import java.util.HashMap;
import java.util.Map;

/**
 * One copy of each peer's glossary, and the merger that holds this node's own. All of a relay's
 * duties in a lane share them, since an asker keeps one copy for a relay whatever it asks for.
 * Confined to the loop.
 */
final class Glossaries {
  final AnswerMerger merger = new AnswerMerger();

  private final Map<Address, PeerGlossary> copies = new HashMap<>();

  PeerGlossary of(Address peer) {
    return copies.computeIfAbsent(peer, _ -> new PeerGlossary());
  }

  /** Returns the copy that can read a reply, given the one that its request left with. */
  PeerGlossary learn(Address peer, PeerGlossary asked, Glossary.Supplement supplement) {
    // Requests that were out together would otherwise each start a copy of their own.
    PeerGlossary copy = (asked.isCopyOf(supplement) ? asked : of(peer)).with(supplement);
    copies.put(peer, copy);
    return copy;
  }

  void forget(Address peer) {
    copies.remove(peer);
  }
}
