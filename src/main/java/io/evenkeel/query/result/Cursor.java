package io.evenkeel.query.result;

import io.evenkeel.wire.ByteReader;

/** How far a merge has read one node's answers. */
final class Cursor {
  final byte[] bytes;
  final PeerGlossary glossary;
  final ByteReader in;
  int answerEnd;

  Cursor(AnswerMerger.Input input) {
    this(input.answers(), input.glossary());
  }

  private Cursor(byte[] bytes, PeerGlossary glossary) {
    this.bytes = bytes;
    this.glossary = glossary;
    in = new ByteReader(bytes);
  }

  /** Another cursor at the same place. */
  Cursor fork() {
    var fork = new Cursor(bytes, glossary);
    fork.in.seek(in.position());
    return fork;
  }
}
