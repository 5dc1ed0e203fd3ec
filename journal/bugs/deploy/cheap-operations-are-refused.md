# Cheap operations on long texts were refused

**Found by** a model's independent test of limits.

**How it showed.** `new BigDecimal` of 90,000 letters, `new BigInteger` of 90,000 binary digits, and a quoted pattern of 26,000 random letters each got `FUNCTION_FAILED`.

**Cause.** [The estimates](huge-numbers-end-nodes.md) used only the length of the text.

**Fix.** The estimate of parsing uses the radix, and counts only the digits between the leading zeros and the first invalid character. That of a pattern counts the steps that
the JDK needs for the literal's Boyer-Moore table.

**Cost.** One linear pass over a text of more than 1,000 characters.

**Not fixed.** A `BigDecimal` can still be refused for an invalid text that starts with about 30,000 digits or more, although the JDK would reject it quickly.

**Test.** `JdkLoopTest.permitsCheapOperationOnLongText`.
