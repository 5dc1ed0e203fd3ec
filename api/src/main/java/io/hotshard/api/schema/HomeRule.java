package io.hotshard.api.schema;

import java.util.List;

/** How the ID of a call's home partition follows from its encoded arguments. A {@link Schema} stores the text of toString. */
public sealed interface HomeRule {
    HomeRule COMPUTED = new Computed();

    /** A required component of a key type. path names the nested records that lead to it, and then the component. */
    record Argument(List<String> path) implements HomeRule {
        private static final String PREFIX = "argument ";

        @Override
        public String toString() {
            return PREFIX + String.join(".", path);
        }
    }

    record Constant(long partitionId) implements HomeRule {
        private static final String PREFIX = "constant ";

        @Override
        public String toString() {
            return PREFIX + partitionId;
        }
    }

    /** A String constant, which release 0.4.0 counts as computed. See {@link Schema#replaceKeyConstants}. */
    record KeyConstant(String key) implements HomeRule {
        private static final String PREFIX = "constant key ";

        @Override
        public String toString() {
            return PREFIX + key;
        }
    }

    /** Only application code can tell the partition, so a write's first attempt commits a home record. */
    record Computed() implements HomeRule {
        @Override
        public String toString() {
            return "computed";
        }
    }

    static HomeRule parseText(String text) {
        if (text.startsWith(Argument.PREFIX)) {
            return new Argument(List.of(text.substring(Argument.PREFIX.length()).split("\\.", -1)));
        }
        if (text.startsWith(KeyConstant.PREFIX)) {
            return new KeyConstant(text.substring(KeyConstant.PREFIX.length()));
        }
        if (text.startsWith(Constant.PREFIX)) {
            return new Constant(Long.parseLong(text.substring(Constant.PREFIX.length())));
        }
        if (!text.equals(COMPUTED.toString())) {
            throw new IllegalArgumentException("home='" + text + "' is not a home rule");
        }
        return COMPUTED;
    }
}
