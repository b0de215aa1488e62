# A bound between neighbouring radios
