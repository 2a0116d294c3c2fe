package io.evenkeel.runtime;

/** Names the types of messages, for real nodes' metrics and the simulator's counts alike. */
public final class MessageTypes {
  private static final ClassValue<String> NAMES =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
          String area = type.getPackageName().replaceFirst("^io\\.evenkeel\\.([^.]+).*", "$1");
          return area + "." + type.getSimpleName();
        }
      };

  private MessageTypes() {}

  /** The package and class of its innermost content, as in {@code fanout.AskShares}. */
  public static String of(Message message) {
    Object content = message;
    while (content instanceof Wrapper wrapper && wrapper.content() != null) {
      content = wrapper.content();
    }
    return NAMES.get(content.getClass());
  }
}
