package io.evenkeel.fanout;

/**
 * Asks a server to answer from the view on which it answered the last frame with that id, and to
 * keep it for the next. Nothing is promised: see {@link HeldViews}.
 *
 * @param last whether no frame will follow
 */
public record Hold(long id, boolean last) {
  /** That of a frame which is answered on the newest view. */
  static final Hold NONE = new Hold(0, true);

  boolean isNone() {
    return id == 0;
  }
}
